# Recordings in parts

## The problem

A recording was one file, with no index and no checkpoint after the first. One thread wrote it and one read it.
`field.toml` took 9.1 MB a second, and to see one tick, all before it had to be replayed.

## The design

A recording is a folder of parts, each for one crew and one hour. Its chunks are compressed a column of bytes at a time, and
105 s of `field.toml` then take 354 MB in place of 955.
