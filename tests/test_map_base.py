"""The base map, from PMTiles files that GDAL and the format's own library have written."""

import io
import json
import subprocess
from urllib.parse import urlsplit

import pytest
from PIL import Image
from playwright.sync_api import expect
from pmtiles.convert import mbtiles_to_pmtiles
from pmtiles.tile import Compression, TileType
from pmtiles.writer import write

from conftest import MAP, eventually, free_ports, need
from test_map import colours_near, lose_contact, shows
from test_map_truths import ROAD

# From web/src/map/cartography.ts.
WATER = (0x0F, 0x2A, 0x42)
LETTERS = (0xB4, 0xC5, 0xD8)


def vector_tiles(folder):
    """A lake around 500, 1500 m, a town at 1500, 1500, and from zoom 14 a road through 500, 500."""
    lake = [[150.103, -33.488], [150.108, -33.488], [150.1055, -33.483], [150.103, -33.488]]
    layers = {
        "roads": ("LineString", [[150.1, -33.4955], [150.12, -33.4955]], None),
        "water": ("Polygon", [lake], None),
        "places": ("Point", [150.1161, -33.4865], "HHHHHHHH"),
    }
    for layer, (shape, coordinates, name) in layers.items():
        geometry = {"type": shape, "coordinates": coordinates}
        feature = json.dumps(
            {"type": "Feature", "properties": {"name": name}, "geometry": geometry}
        )
        add = [need("ogr2ogr"), "-append", "-nln", layer, folder / "all.gpkg", feature]
        subprocess.run(add, check=True)
    near = json.dumps({"roads": {"minzoom": 14, "maxzoom": 15}})
    cut = ["ogr2ogr", "-dsco", "MAXZOOM=15", "-dsco", f"CONF={near}"]
    subprocess.run([*cut, folder / "all.mbtiles", folder / "all.gpkg"], check=True)
    mbtiles_to_pmtiles(folder / "all.mbtiles", folder / "all.pmtiles", 15)
    return folder / "all.pmtiles"


def raster_tiles(path, credit):
    """One green tile for the whole globe."""
    tile = io.BytesIO()
    Image.new("RGB", (256, 256), (0, 255, 0)).save(tile, "PNG")
    with write(path) as writer:
        writer.write_tile(0, tile.getvalue())
        header = {"tile_type": TileType.PNG, "tile_compression": Compression.NONE}
        writer.finalize(header, {"attribution": credit})
    return path


def test_a_wall_draws_vector_tiles_and_gets_those_that_it_missed_in_a_restart(
    world, page, tmp_path
):
    listen = f"127.0.0.1:{free_ports()}"
    options = ("--web", MAP, "--listen", listen, "--basemap", vector_tiles(tmp_path))
    gateway, asked = world.gateway(*options), []
    page.context.on("request", lambda request: asked.append(request.url))
    assert page.request.get(f"{gateway.url}/v1/basemap.pmtiles").status == 401
    page.goto(gateway.map_link + "&13/-33.491/150.111")
    eventually(lambda: WATER in colours_near(page, 500, 1500), "the lake")
    lose_contact(page, gateway)
    with page.expect_event("requestfailed", lambda it: "pmtiles" in it.url):
        page.goto(f"{gateway.url}/#14/-33.491/150.111")

    world.gateway(*options)
    expect(page.locator(".headline")).to_have_text("All regions live")
    eventually(lambda: ROAD in colours_near(page, 500, 500), "the road")
    eventually(lambda: shows(page, LETTERS, 1500, 1500), "the town's name")
    assert {urlsplit(url).netloc for url in asked if url.startswith("http")} == {listen}


def test_raster_tiles_are_drawn_dimmed_and_their_credit_is_only_text(world, page, tmp_path):
    credit = '<img src=x onerror=fail()><a href="x">&copy; Surveyors</a>'
    tiles = raster_tiles(tmp_path / "green.pmtiles", credit)
    page.goto(world.gateway("--web", MAP, "--basemap", tiles).map_link)
    assert page.locator(".credit").inner_html() == "© Surveyors"
    eventually(lambda: shows(page, (0, 102, 0), 500, 500), "the tile")


def test_a_file_that_was_cut_short_is_refused(world, tmp_path):
    tiles = raster_tiles(tmp_path / "short.pmtiles", "")
    tiles.write_bytes(tiles.read_bytes()[:-1])
    with pytest.raises(AssertionError, match=r"short\.pmtiles: it is shorter than its header"):
        world.gateway("--basemap", tiles)
