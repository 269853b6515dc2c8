# G230. The gateway served any `web/dist` near its program

**State:** fixed

**How it showed.** A folder that anyone could write, up to two above the program, was served as the map, over TLS too. Its page would be given the token.
The demo did the same with the folder that it was started in.

**Fix.** The map is [built into the program](../gateway-tls.md). Other files are served only if `--web` names them.

**Test.** `test_the_map_is_built_in_and_no_folder_near_the_program_is_served`.

**Attacked.** A folder that anyone could write, two levels above the program, was not served.
