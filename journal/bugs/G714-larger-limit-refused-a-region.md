# G714. Under a larger `ulimit -v`, a region that fitted was not loaded

**State:** fixed

**Found by.** A tester of the fixes for G711 and G712.

**How it showed.** 240,000 people loaded under 1,000 MiB. Under 1,400 MiB the read timed out. Before the fix for G712 it had worked.

**Cause.** mimalloc reserves 1 GiB at once where it can, and the gateway counted all of that as used.

**Fix.** Under a limit, a gateway or bridge already starts itself anew with a setting for glibc. It now also has mimalloc reserve 64 MiB at a time. The same trial takes 185 MiB of address space. Servers, and programs under no limit, allocate as before.

**Cost.** More and smaller mappings under a limit. It was not measured.

**Tests.** `test_a_region_is_loaded_under_a_limit_of_just_over_a_gibibyte`.
