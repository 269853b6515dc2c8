# The package

**The problem.** The manual installed Baton from a checkout, so every operator needed Rust, Node and the source.

**The choice** is one `.tar.gz`, laid out like the source. A `.deb` would make the user and place the services, but serves one family of systems, and an agency must still put its keys and world file in place.
A container would need the counter's two folders mounted from the host, and a mistake there makes every restart a power cut. Neither was built.

- `make build` goes on without Node, and leaves the map out. A package must not, so `make package` stops at once, and the packer looks for the map's page in the program.
- The line tables are stripped, and the symbols kept.
- Every file belongs to root, since root's `tar` would otherwise give the program to whoever has the builder's number.
- The libraries' notices are gathered from their sources. About a dozen ship no text, and are listed with the name of their licence alone.
- The journal, the lab and the examples are left out, so the manual's links to them lead nowhere in a package.

**`cargo install --git`** builds the map too, if Node is there, and warns if it is not. But it does not read `.cargo/config.toml`, so it lacks the [AVX-512 signatures](signatures.md)
and the [allocator's setting](allocator.md), and it has thin link-time optimisation.
