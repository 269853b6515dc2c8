# Drafts that are in the history and not in the product

Each of these was merged without its changes, because no tester has tried it. Take one up with `git cherry-pick`.

| commits | what it is | what is left |
| --- | --- | --- |
| `32ee8264` | No heavy block is executed just after a vote or a commit, which [halved a huge crowd's wait](heavy-blocks.md). `7434b0a3` is the trace that found it. | Two scripts fail, and the server's tests were not run. |
| `8e63c6b1`, `ccd6295f` | Two earlier designs of [blocks without ticks](blocks-without-ticks.md). | They lost to the one in the product. |
| `1377c687` | One list of commands for a whole group. Its entry is `git show 5b4861f0:journal/group-lists.md`. | Nothing uses it yet. It would save only 4 or 5% of a server, by the profile. |
