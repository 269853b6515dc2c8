# T1001. Accents that were saved apart shortened a name

**State:** fixed

**Found by.** Loading a file of entities in NFD, and with no-break spaces. Each gave another genesis than the clean file.

**How it showed.** That difference is in the attributes, which carry the name's bytes as they are. On real processes `snapshot`, `where`, `send` and an event list found the entity by either spelling.
But a name that passed 64 characters only in NFD, as a long Vietnamese or Korean one does, was shortened in its label, so its full name missed it.

**Cause.** The limit counts each combining accent.

**Fix.** A name that is too long is composed first. Others are not, since composing replaces the rarer forms of some Chinese characters.

**Tests.** `a_name_is_not_shortened_for_how_its_accents_were_saved`. It was seen to fail without the fix.
