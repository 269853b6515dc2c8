# Old words

The journal keeps the words of its day. These have since been renamed, mostly to the field's own.

| in the journal | now |
| --- | --- |
| allowance | timeout; in the transport, limit |
| ballot | vote set |
| budget, of a server for a sender | rate limit |
| claim | vote |
| courier | relayer |
| flush, in a client | send |
| follow, follower, of a region's ticks | subscribe, subscriber |
| front, runner | head subscription, hedged request |
| frozen, of a border | severed |
| haunt | an entity's earlier owner |
| heartbeat, in the transport | keepalive |
| huddle | `TestNet` |
| lane, time slice | share, a payer's turn |
| life | a server's incarnation; a command's lifetime |
| mark | dedup counter |
| mind, trick, pen | a liar's `Adversary`, `Strategy` and `LiarSigner` |
| muffled link | passive link |
| nudge | retransmit request |
| pace | `TimingEstimate`: a replica's estimate of its group's clock, round trip and queueing delay |
| parcel | stream slice |
| pledge | logged vote |
| post, bag | `Sender` |
| pulse | heartbeat |
| relay, within a group | forward |
| serial, of a signature or a flush | sequence number |
| shelf | `StoredRegion` |
| strain | queueing delay |
| supply, pool | mempool, command pool |
| turn, in the gateway | `ReadPermit` |
| victim, desk, scout, stunt | the drill's `FaultyServer`, `ThreadContext`, `LeaderTracker` and `DemoAction` |
