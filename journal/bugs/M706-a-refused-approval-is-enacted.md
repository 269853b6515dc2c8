# M706. The last `approve` says "refused", and its signature is then used

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** A region lacked a quorum for a moment, and the last `approve` exited with 2. The proposer alone later had the amendment enacted.

**Cause.** The signature is left with the council first. Only the submission, after its checks, marked the amendment as gone out.

**Fix.** It is marked as soon as the council holds it with all its signatures, so every later failure exits with 3, unless another amendment has taken its number.
Checking the quorums before signing would not do: they can fail between that check and the next.

**Cost.** None.

**Test.** `an_approval_whose_signature_the_council_keeps_is_not_called_refused`.
