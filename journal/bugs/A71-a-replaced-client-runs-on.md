# A71. After the clock was set back, the player's old client could run on for good

**State:** fixed

**Found by.** A second reader, attacking the fix of [A69](A69-a-failed-sync-plays-a-row-twice.md).

**How it showed.** By reading, and then in a test. When the clock is set back, the player replaces its client and takes up its rows from the journal.
A `retire` row that left just after the set-back, before the player had heard of it, stayed with the old client. That client kept its links and two threads until the player ended. No row was lost or played twice.

**Cause.** The row's thread held the client while it waited for the answer. But a retirement goes nowhere without a permit, and only the new client gets any. So no answer could come.

**Fix.** The thread holds the client only weakly while it waits (`Player::send`). A client that has been replaced then stops, which ends the wait. A recall needs no permit, and ends by itself.

**Cost.** None.

**Tests.** `a_retirement_without_a_permit_does_not_keep_a_replaced_client_running`. It stages the news of the set-back, since the real window is a few milliseconds.

**Attacked.** By reading: a replaced client's `Stopped` goes to a channel that the player has already dropped, so it cannot end a row as unknown, and the present client always outlives its rows' waits.
