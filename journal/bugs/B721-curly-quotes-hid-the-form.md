# B721. A token in curly quotes left the map without its form

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** The page showed an error of `fetch`, even after a reload.

**Cause.** `fetch` throws at such a header, so the gateway never asked for a token again.

**Fix.** Such a token is not sent. The form comes back, and says what is wrong.

**Cost.** None.

**Tests.** `test_a_token_in_curly_quotes_gets_the_form_again`.
