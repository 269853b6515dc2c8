# Saying less

**The problem.** The evacuation sent 142 MB/s, and its busiest agency 117 Mbit/s. On twelve machines with links of 100 Mbit/s its p99 handoff was
23 s. Of those bytes Merkle paths were 47, events 38, signatures 22, headers 11, votes and input hashes 8, stream heads 6, and commands, releases
and verdicts 6. Each signature reached the same receiver 8.5 times. [Packing](../docs/packing.md) describes what was built.

## Designs that lost before anything was built

These were measured by recoding traffic that had been captured from 801818b. Cores are the servers' extra ones, offline.

| design | MB/s | cores | why not |
| --- | --- | --- | --- |
| LZ4 of each frame | 83 | 0.17 | not enough |
| zstd of each write | 67 | 0.46 | not enough |
| LZ4 as a stream | 70 | 0.19 | not enough |
| zstd as a stream | 61 | 0.50 | it took 1.1 to 1.7 cores and 260 MB when it was patched into the servers |
| multiproofs and packed payloads, with no memory | 54 | | over the bound of 40 |
| the same, with one copy of a slice and short blocks for commanders | 42 | | still over it |
| multiproofs, packed payloads and a memory for each connection | 32 | | this was built |

A compressor cannot see that one hash follows from others, and most of the bytes were hashes. For the payloads, an event took 40 bytes in Borsh,
22.6 with zstd, 16.7 as varints, 17.6 in columns and 14.2 in bits. Compressing the packed form again gained 1%.

## Choices

**Packing is lossless for every value.** A sender could build a multiproof without hashing, by lining up the paths of seals that have the same signature.
But under ZIP-215 a weak key has one signature that is good for any root. An honest server that merged two such trees would pass on seals that
fail, and be blamed. So the packer works out each root, and the nodes are cached where they are hashed, for the signer, the packer and the
verifier alike. It follows that forgeries need no encoder of their own, and that the fuzzer has one simple thing to check.

**A packed frame is unpacked whole.** Its seals come last, so no message is complete until the end. Proving each vote as it comes would allow
stopping anywhere, but takes one more hash for every vote. The price is a bound of 1 MiB on what a frame may unpack to. A longer message goes plain, where its
batches stay undecoded until a certificate has vouched for them.

**Plain frames are still read.** They are needed for those long messages anyway. A test that changes or loses single frames gets plain ones
by saying nothing (`Outlet::carries_packed`), so none of them had to change. The simulator packs, except on a link whose weather is losing or
reordering single frames, which no real connection does.

**A wrong guess.** A receiver passes over frames that were packed for the previous connection, since their sender may be honest. At first it
passed over them unseen, and the test that sends nine bytes of 0xff found that junk then went unpunished. Their framing is now checked.
