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

## What changes and what does not, at format 10

The world file, which every member has, is the **charter**. Once checked, it is held in three parts, each in a file of `protocol/src/`:

| part | holds | reached by |
| --- | --- | --- |
| `World` | what never changes: its id, the map, f, the tick rate and the limits | |
| `Edition` | who takes part: agencies, servers, keys, seats, quotas and the format | `World::edition`, `World::edition_named` |
| `ClockEntry` | when each tick is due, and how far regions may play, until [the council](../docs/clock.md#how-it-works) makes the next | `ClockEntry::next` |

[Amendments](amendments.md) add editions, and every header and vote names its own. There are two ways to look a member up:

- `World::edition_named` finds an edition by its number. The `Verifier` (`protocol/src/verifier.rs`) uses it to check a vote or
  a certificate against the right seats and keys. A region executes, and a replica votes, by the edition that the region has adopted (`Tip::edition`).
- `World::edition` gives the newest that is known. It says whom to talk to: clients, neighbours and links go by it.

One number, `FORMAT` in `protocol/src/format.rs`, is the version of the bytes in messages, disks and recordings. Each
format only adds to what is stored or signed, so Baton reads world files and recordings from format 8 on. A world file keeps
the format in which it was made, since the world's id hashes it. Links need the program's own format. A server marks a disk of format 9
with its own as it opens it, and `baton upgrade` brings up one of format 8. Anything else is refused and left untouched.
A block is played by the rules that its edition names (`Edition::plays_format10`), so stored blocks execute as they did, and no leader has a choice of rules.
