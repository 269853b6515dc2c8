# R400. A busy server had its links closed as silent

**State:** fixed

**Found by.** A stampede on a fifth of the CPU that it needs, in which 72 links were closed.

**How it showed.** In a small copy of `bad-days.toml`, all seven peers of a server on 0.03 cores hung up on it within half a second. It lost what was queued, and had to make 14 handshakes.

**Cause.** Keepalives were sent from `Endpoint::poll`, by the thread that does all the work. At 0.03 cores, a step of 70 ms of CPU takes the 2.25 s after which a link counts as silent.

**Fix.** The server holds its endpoint behind a lock (`transport/src/kept_alive.rs`). Twice a second, if a sweep is overdue, a second thread sends up to 64 bytes on each link.
It gives up after a minute, so a server that is stuck still loses its links. Three other ways were weighed:

| option | why not |
| --- | --- |
| Wait 36 s for any silent link. | It closed none in one run. But after a partition, TCP's back-off would hold up the healing. |
| Bound the work of a step. | It is worth doing for latency. But the bound is in CPU time, and any step is too long on a small enough share. |
| Trust TCP's acknowledgements, with `TCP_USER_TIMEOUT`. | Not built. A proxy acknowledges for a server that is cut off. |

Eight servers had 0.04 cores each for 19 s, with a stampede of 180,000. The old and the new program ran side by side three times, on a busy machine:

| | before | after |
| --- | --- | --- |
| links closed as silent | 0, 5, 5 | 0, 0, 0 |
| leader changes | 19, 24, 22 | 26, 40, 10 |
| longest stall, s | 19, 11, 15 | 18, 18, 12 |
| heal, s | 9, 23, 25 | 12, 22, 33 |

The copy of `bad-days.toml` closed none either. **The links stay up, and the overload is no better for it.**

**Cost.** One thread, and an uncontended lock for each call of the `Outlet`, which was not measured. The peers of a server whose main thread hangs see its links go down after a minute, where it was 2.25 s.
A new connection still needs the main thread, so a handshake with a busy server can time out.

**Tests.** `a_busy_server_keeps_its_links_and_what_was_queued_on_them`. In `keepalives_keep_an_idle_link_and_silence_ends_it`, an endpoint without the second thread still loses its link. No test waits out the minute.

**Attacked.** Not yet.
