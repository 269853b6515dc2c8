"""MATSim's network (v1, v2) and population (v4 to v6), as longitudes and latitudes."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from io import BufferedIOBase
from pathlib import Path
from xml.etree.ElementTree import Element, iterparse

import numpy as np
from numpy.typing import NDArray
from pyproj import Transformer
from pyproj.exceptions import ProjError

from .geo import Floats, Indices
from .reading import opened

CRS_ATTRIBUTE = "coordinateReferenceSystem"
# MATSim's own names for some systems.
CRS_NAMES = {"GK4": "EPSG:31468", "DHDN_GK4": "EPSG:31468", "CH1903_LV03": "EPSG:21781"}


@dataclass(frozen=True)
class Network:
    crs: str
    nodes: Floats
    links: Indices
    """From and to, of those that cars may use."""
    link_s: Floats
    link_ends: dict[str, int]
    """Every link's last node, which is where MATSim puts an activity that names only a link."""


@dataclass(frozen=True)
class People:
    """What a file does not say is NaN, or false."""

    names: list[str]
    homes: Floats
    refuges: Floats
    lag_s: Floats
    will_stay: NDArray[np.bool_]
    has_no_car: NDArray[np.bool_]


def read_network(path: Path, crs: str | None) -> Network:
    numbers: dict[str, int] = {}
    places: list[tuple[float, float]] = []
    links, link_s, link_ends, said = [], [], {}, None
    with opened(path) as file:
        for element in _elements(file, "node", "link"):
            value = element.attrib
            if element.tag == "attribute":
                said = element.text
            elif element.tag == "node":
                numbers[value["id"]] = len(places)
                places.append((float(value["x"]), float(value["y"])))
            else:
                link_ends[value["id"]] = numbers[value["to"]]
                modes, speed = value.get("modes", "car"), float(value["freespeed"])
                if "car" in modes.replace(",", " ").split() and speed > 0:
                    links.append((numbers[value["from"]], numbers[value["to"]]))
                    link_s.append(float(value["length"]) / speed)
        if not links:
            raise ValueError("it has no link that a car may use")
        crs = crs or said or _crs_in_name(path)
        if not crs:
            raise ValueError(f"it has no {CRS_ATTRIBUTE}: give one, such as --crs EPSG:7855")
        return Network(crs, _degrees(places, crs), np.array(links), np.array(link_s), link_ends)


def read_population(path: Path, crs: str | None, network: Network) -> People:
    """A home is the first activity of the selected plan. The Emergency Evacuation Simulator's
    attributes, where there are any, say who stays, how soon the others leave, and for where."""
    names: list[str] = []
    homes, refuges, lag_s, will_stay, has_no_car, on_links, said = [], [], [], [], [], {}, None
    with opened(path) as file:
        for element in _elements(file, "person"):
            if element.tag == "attribute":
                said = element.text
                continue
            facts = {a.get("name"): a.text or "" for a in element.iterfind("attributes/attribute")}
            home = _home(element)
            if "x" not in home:
                on_links[len(names)] = network.link_ends[home["link"]]
            names.append(element.attrib["id"])
            homes.append((float(home.get("x", "nan")), float(home.get("y", "nan"))))
            *_, x, y = (facts.get("EvacLocationPreference") or "nan,nan").split(",")
            refuges.append((float(x), float(y)))
            lag_s.append(60 * float(facts.get("LagTimeInMinsForFinalResponse") or "nan"))
            will_stay.append(facts.get("WillStay") == "true")
            has_no_car.append(facts.get("carAvail", element.get("car_avail")) == "never")
        if not names:
            raise ValueError("it has no person")
        crs = crs or said or _crs_in_name(path) or network.crs
        homes_deg, refuges_deg = _degrees(homes, crs), _degrees(refuges, crs)
    homes_deg[list(on_links)] = network.nodes[list(on_links.values())]
    flags = np.array(will_stay), np.array(has_no_car)
    return People(names, homes_deg, refuges_deg, np.array(lag_s), *flags)


def _elements(file: BufferedIOBase, *tags: str) -> Iterator[Element]:
    """Those with these tags, and the attribute that names the CRS. Each is then forgotten."""
    for _, element in iterparse(file):
        if element.tag in tags or element.get("name") == CRS_ATTRIBUTE:
            yield element
            element.clear()


def _home(person: Element) -> dict[str, str]:
    plans = sorted(person.iterfind("plan"), key=lambda plan: plan.get("selected") != "yes")
    activities = [step for plan in plans for step in plan if step.tag in ("activity", "act")]
    if not activities or not activities[0].attrib.keys() & {"x", "link"}:
        raise ValueError(f"person {person.get('id')} has no first activity with x and y, or a link")
    return activities[0].attrib


def _crs_in_name(path: Path) -> str | None:
    found = re.search(r"epsg[-_]?(\d+)", path.name, re.IGNORECASE)
    return f"EPSG:{found[1]}" if found else None


def _degrees(places: list[tuple[float, float]], crs: str) -> Floats:
    given, crs = np.array(places), crs.strip()
    try:
        transformer = Transformer.from_crs(CRS_NAMES.get(crs, crs), "EPSG:4326", always_xy=True)
    except ProjError:
        raise ValueError(f"{crs} is not a known CRS: give one, such as --crs EPSG:7855") from None
    degrees = np.column_stack(transformer.transform(given[:, 0], given[:, 1]))
    degrees[np.isnan(given)] = np.nan
    if (np.abs(degrees) > [180, 90]).any():
        raise ValueError(f"its coordinates cannot be in {crs}: give the right one with --crs")
    return degrees
