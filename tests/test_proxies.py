"""Python and gRPC through nginx, with many calls on one connection, and in forks."""

import contextlib
import multiprocessing
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import baton
import numpy as np
import pytest
from baton import Metres, Set, Spawn

from conftest import PATIENCE_S, eventually, free_ports, need

NGINX = """
daemon off; master_process off; pid nginx.pid; error_log stderr; events {{}}
http {{
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
  scgi_temp_path .;
  server {{
    listen 127.0.0.1:{port} ssl http2; {settings}
    ssl_certificate {gateway.certificate};
    ssl_certificate_key {gateway.tokens}/tls.key;
    location / {{ grpc_pass grpcs://{gateway.address}; }}
  }}
}}
"""


@pytest.fixture
def through_nginx(tmp_path, request):
    def connect(gateway, settings=""):
        port = free_ports()
        (tmp_path / "conf").write_text(NGINX.format(port=port, gateway=gateway, settings=settings))
        nginx = subprocess.Popen([need("nginx"), "-p", tmp_path, "-c", "conf", "-e", "stderr"])
        request.addfinalizer(nginx.kill)
        credentials = {"token": gateway.token("command"), "ca_file": gateway.certificate}

        def attempt():
            with contextlib.suppress(baton.UnavailableError):
                return baton.connect(f"127.0.0.1:{port}", **credentials)

        return eventually(attempt, "nginx")

    return connect


def test_a_watch_outlasts_a_silence_for_which_nginx_resets_it_again_and_again(
    make_world, through_nginx
):
    world = make_world()
    with (
        ThreadPoolExecutor(1) as pool,
        through_nginx(world.gateway(), "grpc_read_timeout 3s;") as ours,
        ours.watch(patience_s=2) as watch,
    ):
        next(watch)
        world.run("clock", "pause")
        paused_at = ours.tick_due()
        later = pool.submit(next, (it.tick for it in watch if it.tick > paused_at))
        time.sleep(11)
        world.run("clock", "resume")
        assert later.result(PATIENCE_S) == paused_at + 1


def test_a_load_and_a_table_of_several_megabytes_pass_through_nginx_in_order(
    make_world, through_nginx
):
    with through_nginx(make_world().gateway()) as ours:
        trucks = [it.id for it in ours.send_all([Spawn("vehicle", Metres(5, 5))] * 100)]
        ours.send_all(Set(it, f"{turn:250}") for turn in range(90) for it in trucks)
        assert {ours.find(it).attributes for it in trucks} == {f"{89:250}".encode()}
        keys = [f"{number:120}" for number in range(10_000)]
        assert ours.report(key=keys, x_m=np.linspace(5, 1_995, len(keys)), y_m=5).applied == 10_000


def test_an_upload_that_cannot_be_split_names_the_proxys_limit(gateway, through_nginx):
    point = {"type": "Point", "coordinates": [150.11, -33.49]}
    feature = {"type": "Feature", "geometry": point, "properties": {"name": "a", "b": "c" * 2**21}}
    with through_nginx(gateway) as ours, pytest.raises(baton.BatonError, match="client_max_body"):
        ours.shapes.draw(feature)


def test_a_long_error_keeps_its_kind_its_start_and_its_end(gateway, through_nginx):
    with (
        through_nginx(gateway) as ours,
        pytest.raises(baton.InvalidError, match="agenc.*é \\.\\.\\. é"),
    ):
        ours.count(agencies=["é" * 20_000])


def test_a_call_is_answered_while_more_watches_are_open_than_a_connection_takes(gateway):
    with ThreadPoolExecutor(1) as pool, baton.connect(gateway.address) as ours:
        watches = [ours.watch(regions=[0], every_ticks=100) for _ in range(450)]
        assert all(pool.submit(next, it).result(PATIENCE_S).reset for it in watches)
        truck = pool.submit(ours.spawn, "vehicle", Metres(5, 5)).result(PATIENCE_S)
        assert ours.find(truck).kind == "vehicle"


def test_watches_that_are_closed_while_the_gateway_stands_still_end_no_other_call(make_world):
    gateway = make_world().gateway()
    with baton.connect(gateway.address) as ours, ours.watch(patience_s=0) as watch:
        tick = next(watch).tick
        gateway.pause()
        others = [ours.watch() for _ in range(150)]
        time.sleep(0.5)
        for other in others:
            other.close()
        time.sleep(0.5)
        gateway.resume()
        assert [it.tick for it in islice(watch, 60)][-1] >= tick + 60


def test_closing_a_connection_ends_its_watch(gateway):
    with baton.connect(gateway.address) as ours:
        next(watch := ours.watch())
    with pytest.raises(baton.BatonError):
        list(watch)


def test_a_fork_may_use_and_close_its_parents_connection_and_watch(gateway):
    def work():
        tick = ours.send(Set(truck, "forked")).tick
        next(it for it in idle if it.tick >= tick)
        idle.close()
        ours.close()

    with ThreadPoolExecutor(1) as pool, baton.connect(gateway.address) as ours:
        truck, idle, busy = ours.spawn("vehicle", Metres(5, 5)), ours.watch(), ours.watch()
        next(idle)
        seen = pool.submit(
            next, (1 for it in busy for each in it.changed if each.attributes == b"parent")
        )
        time.sleep(0.5)
        worker = multiprocessing.get_context("fork").Process(target=work, daemon=True)
        worker.start()
        worker.join(PATIENCE_S)
        assert worker.exitcode == 0
        assert ours.find(truck).attributes == b"forked"
        ours.send(Set(truck, "parent"))
        assert seen.result(PATIENCE_S) and next(idle)
