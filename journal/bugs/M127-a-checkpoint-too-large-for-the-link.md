# M127. A checkpoint that is deleted before the link can carry it is never fetched

**State:** fixed

**Found by.** Not recorded. It was filed with the fix of [M128](M128-two-regions-wait-for-each-other.md).

**How it showed.** In made-up time. With sound disks, a checkpoint every second and a link of 8 Mbit/s, a new disk did not finish one of 6 MiB in 60 s.
Nor did it finish 24 MiB on 50 Mbit/s, with `keep_ticks` of two seconds. With the default `keep_ticks` that took 4 s.

**Cause.** Mates deleted a checkpoint once the next was `keep_ticks` old, whoever was fetching it. The replica then began the newest, with nothing carried over, and had about `keep_ticks` for that.
With `keep_ticks` of ten seconds on 50 Mbit/s, 48 MiB came in 8 s and 96 MiB never. By that rule the defaults allowed some 700 MB, which was not run.
That is about a dozen agencies at their full `held_bytes_max` in one region. `baton check` asked for no larger link then, so promises 30 and 33 were broken.

On 8 Mbit/s it also failed with the default `keep_ticks`, for a second reason. A download whose chunks were merely late counted as starved, and the next checkpoint replaced it.
A starved download also lost its [turn](S8-all-downloads-at-once.md), so other regions began theirs and made it later still. With only that left, four regions of 9 MiB on 5 Mbit/s had none after 150 s.

**Fix.**

- To ask for a chunk *claims* the checkpoint (`server/src/store/claims.rs`). The mate keeps it and the blocks after it for three times as long as it takes at 4 Mbit/s, so that there is time for those blocks too, and deletes the checkpoints in between as usual.
  A claim outlasts silence, or a liar could serve the replica until the honest mates had let go.
- Only a checkpoint that is kept anyway can be claimed, so a claim is not renewed for ever, even over restarts. Each mate has at most f+2 claims in a region, which is what an honest one fetches at once.
- `baton check` asks for 4 Mbit/s above the mean for each of an agency's servers. Small checkpoints share the link, so that their claims are too short: with `keep_ticks` of two seconds,
  none of 16 regions of 2 MiB came in 80 s on 5 Mbit/s. So it also asks for 16 MiB within `keep_ticks`, which is less by default.
- Once any chunk has come, a download is replaced only if some mate has refused, and at most f that can be reached have not. It keeps its turn while more than f have not.
  Since nothing then resets its back-off, a mate's answer that names a newer checkpoint does. Without that, it went on up to 21 s after a long loss of requests, and with it up to 6 s.

Replacing a download only on refusals was tried first. It broke the two tests that give up a checkpoint of which nothing comes, so one that has nothing to lose is replaced as before.

Now 24 MiB on 50 Mbit/s take 4 s, and 96 MiB take 16. On 8 Mbit/s 6 MiB take 7 s, and on 4.2 Mbit/s 12 MiB take 26. On 2.5 Mbit/s, which `baton check` does not accept, they had not come after 90 s.
The 16 regions came on about the least that is asked for: in 5 s with `keep_ticks` of two seconds, in 71 s with twenty, and in 133 s with the default.
If every mate's disk was also too slow for a checkpoint every second, only 11 of them had come after 80 s on 25 Mbit/s. With `keep_ticks` of two seconds as well, 2 of 4 regions of 9 MiB came in 100 s on 8 Mbit/s. Those runs were not continued.
All of this is in made-up time, with a link that slows only chunks.

**Cost.** A region's blocks are kept for up to six seconds longer for each MB of its checkpoint, which is 70 minutes for 700 MB, and also after the mate has caught up.
They are copied within the log every four minutes meanwhile, as a halted region's are. A liar can have that all the time, and f+2 more checkpoints, in each region that it shares.
An agency with a dozen servers or more may be asked for a larger link. A region whose honest mates are slow to send keeps the others waiting for longer.
A mate that restarts forgets its claims, and deletes a checkpoint that is by then older than `keep_ticks`. Clients claim nothing, which is [G176](G176-a-checkpoint-too-slow-for-a-client.md). No format has changed.

**Tests.** `a_new_disk_gets_a_region_that_takes_longer_than_a_checkpoint_is_kept`, `a_download_whose_chunks_are_late_is_not_begun_again_with_each_new_checkpoint`, `regions_whose_chunks_are_late_still_take_turns`
and `a_download_whose_requests_were_lost_for_long_soon_asks_again`. Each fails without its part of the fix, which `lab/planted/claims.toml` takes out.
The bounds are in `server/src/store/tests/claims.rs`, and the link in `a_link_must_let_all_of_its_servers_catch_up_at_once`.

**Attacked.** On real processes behind a throttled link, with `keep_ticks` of seven seconds, a new disk got 50 MB on 20 Mbit/s and was healthy after 30 s. Without the fix it had nothing after 66 s.
Mates kept only the claimed checkpoint beyond the usual ones, and let it go. After two of them had restarted, the download began again and finished. A group whose mates hung did not hold up another's download.
After a kill of every server, the last acknowledged values were all there. No liar was run.
But a claim at first allowed no time for the blocks after the checkpoint. With 110 MB, 3.8 Mbit/s of commands, a link of 8.8 and `keep_ticks` of 34 s, it lapsed while those were being fetched. The replica began again, and was four minutes behind after 517 s.
That link had less than three times the mean. A run with half the commands on 6.6 Mbit/s was still minutes behind when its claim was due to lapse, and was not continued.
[M122](M122-all-offers-at-once.md)'s planted bug is fair: its test passes with only this fix's two parts taken out, and fails once M122's is taken out too. But no test fails for M122 alone.
The longer claim was read by a further tester, who did not run it and found no fault: it is still renewed only while its checkpoint is kept anyway, and a mate still has at most f+2.
