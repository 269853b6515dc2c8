# G1020. Cars with binary attributes crowded engines out of a sample

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** Of 20 engines among 5,000 nameless cars with 16 random bytes of attributes each, a sample of 500 kept one.

**Cause.** A sample took any attributes for a name, and every byte beyond ASCII for a letter. Hundreds of such words were longer than "Engine", and took its turn.

**Fix.** Attributes that are not UTF-8 give no sort. To count a word's length in letters as well was withdrawn, since it caused B1021.

**Cost.** None.

**Tests.** `test_a_sample_keeps_engines_among_cars_whose_attributes_are_no_text`, which was seen to fail without the fix.
