# Drafts that are in the history and not in the product

Each of these was merged without its changes, because no tester has tried it. Take one up with `git cherry-pick`.

| commits | what it is | what is left |
| --- | --- | --- |
| `211b3cc3` | Headers commit to an index of names and to counts by squares, so that one replica proves a density or that it lacks a name. Its entry is `git show 211b3cc3:journal/less-than-a-region.md`. Among 10 million entities the first density took 0.3 s, and a name about 1 s. | Most tests have not been run, nor the final code timed. Servers took a tenth more CPU with counts every 40 ticks, and a crowd with distinct names costs three times as much to execute. An entity that is crossing can be counted twice beside live regions. A watch of one class is not built. |
| `32ee8264` | No heavy block is executed just after a vote or a commit, which [halved a huge crowd's wait](heavy-blocks.md). `7434b0a3` is the trace that found it. | Two scripts fail, and the server's tests were not run. |
| `b323c057`, `f6deda3f` | The lab draws its traffic once, and a client checks the certificates of several frames together. | The second has been neither tested nor timed. |
| `1377c687` | One list of commands for a whole group. Its entry is `git show 5b4861f0:journal/group-lists.md`. | Nothing uses it yet. It would save only 4 or 5% of a server, by the profile. |
