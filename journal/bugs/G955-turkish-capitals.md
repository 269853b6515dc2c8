# G955. `Işık` does not match `IŞIK`

**State:** open

**Found by.** A tester of the clients.

**How it showed.** A filter for a Turkish name in capitals found nothing. Nor did `itfaiye` match `İTFAİYE`.

**Cause.** Unicode's default folding keeps `ı` apart from `I`, and `İ` from `i`.

**Tried, and withdrawn.** `06e4264b` folded all four to `i`. A tester found that `retire Kir` then retired `Kır`, and that `Sıla` could not be found beside `Sila`.

**To try.** Let only a capital match both. That is no equivalence, so it cannot be a folding.

**Tests.** `a_turkish_name_matches_its_capitals` is expected to fail.
