"""Network splits, in a network namespace of our own, so that nothing outlives the run.

Every party (a server, a gateway, the command line) runs under a group id of its own. nftables
marks each connection with the party that opened it, and drops its packets both ways
if it leads across the split.
"""

import ctypes
import random
import shutil
import socket
import subprocess

CLONE_NEWNET = 0x40000000
PARTIES = range(60000, 60064)
PORTS_OF_A_RUN = 100
OFFLINE = 60100  # the party of a machine whose network is not up yet


def _nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def isolate():
    """Moves this process to a new namespace, and says whether it could. Call it before any thread
    starts.
    """
    if not (shutil.which("nft") and shutil.which("ip")) or ctypes.CDLL(None).unshare(CLONE_NEWNET):
        return False
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    marks = ", ".join(f"{party} : {party}" for party in PARTIES)
    _nft(f"""table inet witness {{
        chain mark_party {{
            type filter hook output priority 0;
            ct state new ct mark set meta skgid map {{ {marks} }};
        }}
        chain offline {{ type filter hook output priority 0; meta skgid {OFFLINE} drop; }}
        chain split {{ type filter hook input priority 0; }}
    }}""")
    return True


def _is_free(port):
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
        return True


def free_ports():
    """The first of a run's ports. They lie below those of connections, and of other tests."""
    firsts = list(range(2_000, 7_400, PORTS_OF_A_RUN))
    random.shuffle(firsts)  # so that runs which begin together choose differently
    return next(it for it in firsts if all(map(_is_free, range(it, it + PORTS_OF_A_RUN))))


def cut(links):
    """Drops all traffic on these (party that connects, port) pairs, in place of any earlier cut."""
    rules = ["flush chain inet witness split"]
    for party, port in links:
        for end in ("sport", "dport"):
            rules.append(f"add rule inet witness split ct mark {party} tcp {end} {port} drop")
    _nft("\n".join(rules) + "\n")
