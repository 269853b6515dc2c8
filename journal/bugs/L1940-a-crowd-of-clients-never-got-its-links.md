# L1940. Many clients that dialled one server at once never got their links

**State:** fixed

**Found by.** The first run of the full size in format 11.

**How it showed.** A client held no block of a healthy group for 35 s. Its four servers reset 21 connections a second for the whole run, and most others none.

**Cause.** The clients had started before the servers. Each that found its own servers down dialled servers 0, 1, 2 and so on, so those had 170 callers of one agency.
A server lets in 100 at once and then 9 a second, in order, and a caller gives up after 5 s. So its share went on callers that had gone, and on handshakes whose second half then waited in the whole line again.

**Fix.** A caller that has gone, or is about to, costs no handshake. A handshake that has been paid for ends before any other begins. Each client tries different servers, ever more seldom.

**Tests.** `all_of_an_agencys_clients_get_their_links_though_they_dial_at_once` and `clients_whose_servers_are_down_turn_to_different_others_and_ever_more_slowly`.
