# A first reading of the manual

The manual was written by those who knew the product, so nobody could say whether a newcomer could follow it. A model that had not seen Baton read the README and the user's pages, and did what they said.
This is that model's reading, and no test with people. It had also read the glossary, and the list of standard words, before it began.

## What was followed

- **`cargo install --git`**, outside a checkout. The program named its commit, and ran the README's world and its Python example. Chromium showed the truck on the map, in its third region.
- **The Debian package**, of a development build, in a mount namespace with overlays on `/usr`, `/etc` and `/var`. It was installed, upgraded under a running server, and purged, which left keys, disks and recordings.
  The upgrade was to the same files under a higher version, so it tried the package's scripts and no change of format.
- **The three services' own command lines**, by hand and as users other than root, with `trust-disk --moved` and a replaced server. No systemd ran, so their sandboxing and the firewall were not tried.
- **Four agencies in separate folders**, with a gateway each: enrolling, loading, starting the clock by a file, naming a recorder, a handoff, a zone and its count, a pause, replacing a live server, the audit, custody and export.

Every step ended as the manual said.

## Where the reader was stopped, or had to guess

| what happened | what was done |
| --- | --- |
| Server 1 had the key `fire.server-0.key`. When it was replaced, server 4 got `fire.server-1.key`, and no output named that file. The manual then said to destroy the old server's key, and the obvious file was the new one. | `baton amend` names both files, and the manual explains the two numbers. |
| "Have it approved, and then" start the new server. But the last `approve` does not end until that server runs. | The step says "meanwhile". |
| `approve` asked a question, of which the manual said nothing, and `serve` needed `--key`. | Both are in the manual. |
| Nothing said how to install a later server as a service, or where the recorder's service keeps its recording. | [Install](../docs/operating.md#install) says both. |
| `--help` numbered the steps of setting up differently from the manual, and had one "before step 3". | The help has no numbers. |
| `assemble` wrote `world.toml` beside `ours/`, where the next step did not look. | The manual says so, and that the assembler copies it too. |
| `baton load inbox/*.load` fails if nobody has sent one. | The example says "if any". |
| A recorder "asks for a name", which read as a prompt. After the last approval, nothing said that it was named. | It "applies", and `baton recorders` says "is named". |
| `baton clock pause` by one agency began its error with advice, and gave the cause last. | The cause comes first. |
| `init-disks --help` gave another data folder than the service uses. | It gives the service's. |
| A replaced server logged that its replicas were stalled, which looked like a failure. | The manual warns of it. The log is unchanged. |
| A recorder that is not named yet says "the recording ends here" before the real reason. | Unchanged. The reason and the remedy follow in the same message. |

## Words

The manual said control plane, member, peer, epoch, shard, administrator and reconfiguration, while the program said council, seat, mate, edition, patch, steward and amendment.
`baton amend status` printed "the council has yet to sit in this edition's seats", which took three look-ups to read. Help, errors, logs and the map now use the manual's words.

Three ways were weighed, and none was measured:

- **Change nothing, and rely on the glossary.** An operator would need the developers' page to read an error.
- **Change every word.** That breaks programs which read `/healthz`, JSON or metrics, or pass options.
- **Change what people read, and keep what programs read.** This was chosen. `/healthz` keeps `the council` and `seat`, since the last release documented its answers for scripts, and `DOUBTFUL` stays because it is a value in JSON too.
  `NO COUNCIL` and `COUNCIL ROLLED BACK` did change, since an emergency agency takes them to be about a town's council. The changelog has that step.

"Loan" stays, as the plain word for what the manual calls lending.

The tests that matched the old words now match the new ones, in the same places and at the same length or more. One is stricter: the drill that replaces too many servers looks for "more than f members", and not for "seats" alone.
