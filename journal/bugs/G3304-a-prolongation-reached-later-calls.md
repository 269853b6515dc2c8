# G3304. A prolongation overrode the last tick of every later call with its id

**State:** fixed

**Found by.** A tester who checked histories of writes that are given up.

**How it showed.** A call applied 22 ticks after its last tick, and undid a write that another gateway had confirmed.

**Cause.** The gateway gave each new call the highest tick that its id had ever asked for, so that a prolongation could overtake its request.

**Fix.** A prolongation reaches only its own generation. It is kept for requests that are yet to come only if it names the last tick that it replaces, and then reaches only calls that have that one. Python names it.

**Cost.** A caller that has raised its generation must send that with its prolongations. One that names no last tick no longer saves a request that is delayed past it, which is then `expired`.

**Tests.** `a_prolongation_reaches_no_call_that_may_have_been_made_after_it`. Two older tests now name the replaced tick, or read the prolonged one, and assert the same.
