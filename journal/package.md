# The package

**The problem.** Baton was installed from a checkout, so every operator needed Rust, Node and the source. `cargo install` took a new user 12 minutes and gave a program of 213 MB, whose `--version` said only `0.1.0`.

| option | verdict |
| --- | --- |
| An archive, laid out like the source | Built. It serves any Linux, and the manual's paths hold in it. |
| A Debian package | Built from the archive's files with `dpkg-deb`. It makes the user and places the services. |
| `cargo-deb` | Not tried. It would be one more tool to install, and knows nothing of the wheel or the archive. |
| A container | Not built. It needs the counter's two folders mounted from the host, and a mistake there makes every restart a power cut. |

- `make build` goes on without Node, and leaves the map out. A package must not, so the packer looks for the map's page in the program.
- The Debian package starts and restarts nothing. A server needs its key first, and programs of different formats do not talk, so a restart by one agency's nightly upgrade would take its servers out of the world.
  A purge leaves keys, disks and recordings.
- The version has the commit's time in it, because the crates' version has never been raised and `dpkg` must see a later build as newer.
- `--version` does not say whether the tree had uncommitted changes. The build script would have to run after every edit to know.
- Every file belongs to root, since root's `tar` would otherwise give the program to whoever has the builder's number.
- The libraries' notices are gathered from their sources. About a dozen ship no text, and are listed with the name of their licence alone.
- The journal, the lab and the examples are left out, so the manual's links to them lead nowhere in a package.

**`cargo install --git`** builds the map too, if Node is there, and warns if it is not. But it does not read `.cargo/config.toml`, so it lacks the [AVX-512 signatures](signatures.md)
and the [allocator's setting](allocator.md), and it has thin link-time optimisation.
