# G955. `Işık` does not match `IŞIK`

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A filter for a Turkish name in capitals found nothing. Nor did `itfaiye` match `İTFAİYE`.

**Cause.** Unicode's default folding keeps `ı` apart from `I`, and `İ` from `i`.

**Fix.** All four fold to `i`.

**Cost.** `Kır` and `Kir` match each other too, since `KIR` is the capitals of both.

**Tests.** `a_turkish_name_matches_its_capitals`, which was seen to fail without the fix.
