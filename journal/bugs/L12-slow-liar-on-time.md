# L12. The lab's slow liar was not late

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Seeds 10001026799 and 10001053157 failed because a slow liar still led. It had begun to lie while the clock stood still.

**Cause.** The lie held back heartbeats too, so the liar's own node took the delay for distance, and proposed that much earlier. Its blocks came on time.

**Fix.** The lie stamps each heartbeat with the time at which it will leave (`Adversary::delay`). Its mates still find it far away, but its node does not.
The judge is unchanged, and both seeds pass.

**Cost.** None. Only the lab has changed.

**Tests.** `a_slow_liar_is_late_though_it_began_before_the_world_did`.

**Attacked.** The outside check once kept such a liar as leader. That was an overloaded machine ([L16](L16-slow-liar-on-a-busy-machine.md)), and not this change.
