# One file for each bug

Each file says how a bug showed, what caused it, how it was fixed, what the fix cost and which tests show it.
A bug's name is a letter for its area and a number. Earlier bugs are together in [bugs.md](../bugs.md).
