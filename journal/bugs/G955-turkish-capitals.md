# G955. `Işık` does not match `IŞIK`

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A filter for a Turkish name in capitals found nothing. Nor did `itfaiye` match `İTFAİYE`.

**Cause.** Unicode's default folding keeps `ı` apart from `I`, and `İ` from `i`.

**Tried, and withdrawn.** `06e4264b` folded all four to `i`. A tester found that `retire Kir` then retired `Kır`, and that `Sıla` could not be found beside `Sila`.

**Fix.** Texts are compared letter by letter, and only a capital matches both: `I` is `i` or `ı`, and `İ` is `i`. So `Kir` and `Kır` stay apart, and `retire KIR` is refused if both exist, as for any namesakes.
That holds wherever a text chooses: filters, searches, names in commands, and choosing shapes. Comparing under two foldings, the default and the Turkish, would have missed `İTFAİYE FIRE`.

**Left.** The relation is no equivalence, so it cannot make keys. Where a name is a key, `Işık` and `IŞIK` are two: in drawing or erasing a shape, in the rows of an event list, which is refused with the name that it lacks, and in the groups of a count.
All three use one function, `folded`, but no change of it can help. A key that joins `IŞIK` to `Işık`, as it joins `KIR` to `Kir`, joins `Kir` to `Kır` too, which is the fix that was withdrawn. Drawing one would then replace the other. Stored shapes' keys are also hashes of the present folding.

**Tests.** `a_turkish_name_matches_its_capitals_and_no_other_name`, whose first case was the expected failure.
