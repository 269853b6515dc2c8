# T1291. A world's id depended on how a name's accents and spaces were saved

**State:** fixed

**Found by.** Trials of the bridges and the importer.

**How it showed.** A table with decomposed accents, or a no-break space in a name, gave another genesis hash than the clean one.

**Cause.** A row with no attributes carries its name there, and that copy kept its spaces as typed. Accents were composed only in names that were too long otherwise.

**Fix.** One function gives the name for both, with plain spaces and composed accents. Types and tags are composed too. The rarer forms of Chinese characters, which composing would replace, are kept.

**Test.** `a_label_is_the_same_however_its_accents_and_spaces_were_saved`.
