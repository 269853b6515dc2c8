# The gateway speaks TLS by default, and carries its map

**The problem.** Any user of a machine can listen on the port of a gateway that has stopped. Python and the map were protected by home-made passes, which
cost a row of bugs ([G8](bugs/G8-dead-gateways-port.md), [G33](bugs/G33-kept-connection.md), [G35](bugs/G35-impostors-answers.md), [G70](bugs/G70-impostor-on-the-other-loopback.md)).
curl, GDAL, Prometheus, a proxy and a bookmark still gave that user the lasting token ([G34](bugs/G34-token-in-a-link.md)), and that was the default.

**Options.** None was timed: the choice is about what can go wrong.

| option | verdict |
| --- | --- |
| A Unix socket in a private folder | Browsers and GDAL cannot use one, so TLS would be needed besides. Not built. |
| systemd holds the port | It helps only a service, and TLS leaves it nothing to add. Not built. |
| A certificate derived from a token, so that tools need no second file | Whoever may view could then pose as the gateway to whoever controls. |
| An authority of the gateway's own | A browser that imports it trusts its key for every site. |
| TLS alone, for the printed link too | The first look at the map would be a warning, and would teach users to click through it. |
| **A self-signed certificate for loopback, and a lasting token only over TLS** | chosen |

**How it works.** One port serves TLS and plain HTTP, told apart by the first byte. So `/healthz` still answers a load balancer, and an old tool is told what to change.
The printed link goes to a second port, which the system picks at each start. On a fixed port an impostor could have left a service worker, which would see every later run's secret.
That page never asks for a token.

**What is left of the passes.** Python has none: its two classes and its reading of `/proc/net/tcp` are gone, and so is the gateway's search for kept connections.
The printed link keeps them, since without proofs an open page would believe whoever took its port. The gateway also still takes a pass that is made from a lasting token.
That is safe, is one entry in a list, and keeps the released Python package working.

**Cost.** From Python, the median time of a command that the gateway refuses by itself went from 2.5 ms to 2.7, 3.1 and 4.0 ms in three alternating runs, with
[G231](bugs/G231-unsent-and-unknown.md)'s round trip. A snapshot of 40,000 entities took between 340 and 363 ms before, and between 335 and 499 ms after. That was a debug build, at a load of 40 on 32 cores.

**The limit.** A tool that is still set up for `http://` sends its token to whoever has the port. The gateway refuses that request, so such a tool never works and gets mended.
A browser that is sent to an old link runs the impostor's page, which may ask for a token.

**The map's files.** The gateway served any `web/dist` up to two folders above its program ([G230](bugs/G230-a-map-that-was-lying-about.md)). They are now in the program, 4.1 MB of it.
Committing the built files would have put 4 MB of generated code into each change of the map. Running Node in every build would have cost each
of Cargo's profiles 450 MB, and 20 s or more. So only a release build runs it, and only if `web/dist` is out of date.

## Tests that were replaced

The new ones are in `tests/test_impostors.py`. Each impostor is tried without TLS, and with another gateway's certificate.

| old | new | a second reader's verdict |
| --- | --- | --- |
| `test_whoever_takes_a_dead_gateways_port_gets_no_token_that_works`, `test_a_running_watch_gives_an_impostor_nothing_that_works`, `test_python_makes_no_pass_through_another_users_port`, `test_python_believes_no_answer_of_an_impostor` | `test_python_tells_an_impostor_nothing_and_believes_none`: the impostor must be called, and must hear no byte beyond the handshake | The second was weaker, since the new watch never called again. Mended: one that does is now among the calls. The other three are as strict, since no byte is less than any pass or answer |
| `test_an_impostor_that_keeps_a_connection_gets_no_pass_for_the_next_run`, `test_a_gateway_does_not_start_while_another_user_keeps_a_connection_to_its_port`, `only_a_connection_that_a_stranger_has_accepted_and_kept_is_found` | `test_an_impostor_that_keeps_a_connection_and_relays_it_to_the_next_run_reads_nothing`. The printed link's port is picked anew | The first is as strict. The other two were weaker: the printed link still has passes, and nothing tested that its port changes. Mended by `test_the_printed_links_port_is_picked_anew_at_each_start`. The system picks it, so it can repeat by chance, but an impostor cannot choose it |
| `test_a_bookmark_with_a_token_is_worthless_to_an_impostor`, which was expected to fail | `test_a_bookmark_outlasts_a_restart_and_is_worthless_to_an_impostor`, `test_curl_and_gdal_tell_an_impostor_nothing` | Stricter: it passes, and the tools must work before and after |
| `test_an_open_map_gives_an_impostor_nothing_and_outlasts_a_restart` | `test_an_open_map_gives_an_impostor_nothing` on the printed link. The bookmark's test has the restart | As strict: the impostor and its demands are the same |
| `test_a_map_that_began_with_a_pass_makes_none_for_another_gateway`, and the case with a token of `test_what_a_map_sends_an_impostor_does_not_help_it_to_be_believed` | `test_without_tls_the_map_neither_asks_for_a_token_nor_opens_with_one` | Both as strict: they needed a token in a page without TLS, which the new test forbids on both ports |

The two tests of a flood of strangers, the outsider, the fuzzer and the command line's tests keep their plain sockets, with `--allow-plain-tokens`. The witness and all else in `tests` use TLS.
