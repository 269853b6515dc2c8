# A world in three parts, and one format number

**The problem.** `World` gave every caller its charter's raw lists, so members were looked up directly in
dozens of files, and nothing signed or stored said which members or which layout it meant. Members and the
clock could not later be changed without finding all those places again. Nothing here was measured: it
changes no behaviour, and adds two bytes to each header and each vote.

**The split.** `World` keeps no charter. It holds what never changes, an `Edition` and a `Schedule`, all with
private fields. Keeping the charter behind an accessor was the alternative, but it would have stayed a second
way to look up a member. `World::to_charter` builds a copy, which suits writing a file and not a lookup.

**Regions keep their own edition.** Replicas that learn of new members at different moments must still
execute alike. So execution is handed the edition of the region's newest block, and not the world's.

**One format number**, not one for each of links, disks and recordings. All three hold headers, so they would
nearly always change together.

**Naming both formats on a link.** TLS refuses another application protocol with an alert that does not say
which was wanted. A greeting after the handshake would be authenticated, but never reached: the charter names
its format, so a peer of another format is in another world too. The listener therefore reads the format from
the dialler's hello, and writes its own in the clear after the alert. Someone on the wire can falsify that
message, but could as well cut the wire. If the hello or the answer arrives in pieces, the message falls back
to "another world".

**Disks of format 1 did not name it.** A server rewrites a mark that it cannot read, taking it for damaged, and
would have done so to them. A mark with a good CRC and no format is therefore read as format 1, and refused.
