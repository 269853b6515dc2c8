"""`baton-sumo`, with a signal at the worst moment. The first argument names the signal.

It comes as the main thread is about to release the lock of gRPC's channel, which a report needs.
"""

import signal
import sys
import threading

from baton import reports
from baton.sumo import cli

stop = signal.Signals[sys.argv.pop(1)]
report, release = reports.send, threading.Condition.__exit__
is_reporting, is_held = threading.Event(), threading.Lock()


def report_once_the_lock_is_held(*arguments, **columns):
    is_reporting.set()
    with is_held:
        return report(*arguments, **columns)


def release_after_the_signal(condition, *error):
    in_a_call = sys._getframe(1).f_code.co_name == "_blocking"
    if in_a_call and is_reporting.is_set():
        threading.Condition.__exit__ = release
        is_held.release()
        signal.raise_signal(stop)
    return release(condition, *error)


# The tests may be a background job, which ignores it.
signal.signal(signal.SIGINT, signal.default_int_handler)
is_held.acquire()
reports.send = report_once_the_lock_is_held
threading.Condition.__exit__ = release_after_the_signal
cli.main()
