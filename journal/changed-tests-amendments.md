# A second reader on the tests of amendments, and on three changed sentences

The reader wrote none of these changes. The old words are those of `066d6f8d`.

## `tests/test_amendments.py`

The file is newer than that commit, so each later change was compared with its first form.

| change | verdict |
| --- | --- |
| R801's expected failure became a plain test | Stricter. It passed once the second branch's key differed from the first's. It now also demands the amendment's key, and that the first branch can be made again unchanged. The warning that it looked for was the bug's symptom. |
| `enact` may pass `--no-wait` | As strict. Only the test of an agency whose server has not started uses that, where waiting could never end. |
| The service's options are read outside `start` | As strict, and two assertions were added. |
| `inject --report` gets five tries | It had them from the first. Each has a fresh folder, so all five fail without the fix. It does not show that one try is enough on a slow link. |

## The documents

| old words | new words | verdict |
| --- | --- | --- |
| `limits.md`: "rot on a disk are noticed only when they are read, or at the next start" | The same without "only", and a server reads its history through by itself | It promises more. But the new sentence stood before "The server then warns", which so seemed to hold only for those passes. It has been moved. |
| `limits.md`: "The gateway does not cap the connections that have shown a token. A server's metrics port answers one request at a time." | "A metrics port has no password, and serves 16 slow callers at a time." | No less. Both old limits are lifted or wider, and `operating.md` already said "with no password". |
| `joining.md`: "To move a server, change its address in everyone's `world.toml` and in its card. Any other change makes another world." | "Any other edit of that file", and "an amendment's address overrides the file's" | Narrower to the letter: an edit no longer seems to move a server that an amendment has moved. It never did, and the two pages disagreed ([M833](bugs/M833-documents-on-history-and-addresses.md)). No server can tell an edited address from the first, since the world's id leaves them out. Such a server can still be moved, by amendment. |
| `joining.md`: "stop them, and run `baton init-disks`" | The same, and "That works for any of them until the clock has been started" | No less. `operating.md` already forbade it after the start. |
