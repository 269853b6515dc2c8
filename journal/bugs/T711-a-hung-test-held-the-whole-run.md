# T711. A test that hung held the whole run, and a fresh machine lacked nginx

**State:** fixed

**Found by.** A run of `.ci/run`, and a tester on a fresh machine.

**How it showed.** `test-bridges` stood for over an hour, and did not say in which test. Two tests of feeds failed for want of nginx.

**Cause.** Nothing had a deadline, and `.ci/run` did not install nginx.

**Fix.** Each Python test, Rust test program and part has a deadline, after which its processes are killed. A process group would miss those that start a session, and a mark in the environment alone would miss the servers that tests start with an empty one. So both the mark and descent count.

**Tests.** `test_a_rust_test_that_hangs_is_named_and_leaves_no_process`, `test_a_python_test_that_hangs_is_named_and_leaves_no_process`, `test_a_part_ends_by_its_deadline_and_leaves_no_process`.
