# The product apart from the lab

**The problem.** `baton` had the drill, its liars and the simulator linked in, and the test fixtures and a forgeable
stand-in signature were always compiled. No file or message could reach them, but an agency that reviews what it
installs had to prove that for itself.

**What was done.** All that tries to break the product moved to [`lab/`](../lab/README.md), with its own program,
`baton-lab`. Earlier entries of this journal say `baton run`, `demo`, `share`, `drive` and `simulate`: those are now
commands of `baton-lab`, with the same options and reports.

**Fixtures are a feature, and not a crate of the lab.** A crate was considered and not built, for two reasons. The unit
tests of `protocol` and `server` use the fixtures, and a crate that depended on those two would hand them a second copy
of their own types. And the stand-in signature needs a branch inside signing and checking, so with a crate the product
would have kept a public way to replace its signatures. With a feature, that branch is not compiled.

The price is that cargo unites the features of one build. `make build` therefore runs cargo twice and compiles our
crates twice, a plain `cargo build` leaves the lab out, and `lab/check-product` looks at the result.

**The lab's tests build `baton` themselves.** Cargo builds only a package's own programs for its tests. Taking whatever
`baton` lay in the build folder would let a fault test pass on old code.
