# G1811. Changing a person's terms renewed their token for 30 days

**State:** fixed

**How it showed.** A person was added with `--expires +12h`. A later `baton people add` that changed only their units gave them 30 days. Importing a table again, with one more row, brought back the tokens of everyone in it who had expired.

**Cause.** The default expiry was applied to listed people too, and they keep their tokens.

**Fix.** A listed person keeps their expiry unless the row or `--expires` gives one. The command names those who stay expired.

**Tests.** `test_a_change_that_gives_no_expiry_prolongs_no_token`.
