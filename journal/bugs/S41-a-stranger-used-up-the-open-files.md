# S41. A stranger could stop a server by using up its open files

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A server was allowed 256 open files, and a stranger held 400 connections to it. At its next checkpoint it stopped with `Too many open files`, and with a status after which systemd leaves it stopped.
By the bounds on connections, one agency could do that to every server whose hard limit is 1,024.

**Cause.** Connections were bounded by fixed numbers, whatever the process may open. A stranger's was closed only when `accept` had failed, and by then the disk had nothing left.

**Fix.** Strangers and clients must leave 128 files, and four for each peer. Beyond that, whoever holds the most connections loses one for each that is accepted: a handshake if it has any, or else its newest link
(`transport/src/endpoint/accepting.rs`).

**Cost.** One more system call for each connection. Under a low limit, an agency with many clients loses some.

**Tests.** `a_stranger_cannot_stop_a_server_by_using_up_its_open_files`.

**Attacked.** `an_agency_that_holds_the_open_files_gives_them_up_and_costs_no_other_a_link` shows that a greedy agency makes way for other agencies and for a peer.
Strangers count as one more holder, so where the limit is too low for all, they can take an equal share from the agencies that hold the most.
