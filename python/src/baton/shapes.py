"""Named polygons and lines, such as a fire's perimeter, a zone or a closed road."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import grpc

from .errors import OutcomeUnknownError, cause_of, encoding, is_gateways_word, plainly, said_with
from .labels import as_list
from .line import Line
from .places import Inside, encode_choice
from .v1 import shape_pb2 as wire


@dataclass(frozen=True, slots=True)
class Revision:
    """Shapes that were drawn or erased, all at `tick`."""

    tick: int
    names: tuple[str, ...]


class Shapes:
    """A gateway's `shapes`."""

    def __init__(self, line: Line) -> None:
        self._line = line

    def draw(
        self,
        geojson: Any,
        *,
        name: str = "",
        name_from: str = "",
        shape_class: str = "",
        properties: Mapping[str, Any] | None = None,
        agency: str = "",
    ) -> Revision:
        """Puts shapes into the world, in place of our own of those names, all in one tick.

        It takes GeoJSON as text or a dict, a GeoDataFrame, or a geometry of Shapely's. `name` is
        for a single shape. Otherwise each is named by its property `name_from`, or else `name`.
        `shape_class` and `properties` are given to all of them. The heir of an expelled
        `agency` may draw in its name.
        """
        with encoding("geojson"):
            request = wire.DrawRequest(
                geojson=_as_text(geojson, properties),
                name=name,
                name_from=name_from,
                shape_class=shape_class,
                agency=agency,
            )
        return self._revise(self._line.stub.Draw, request)

    def erase(self, names: Iterable[str], *, agency: str = "") -> Revision:
        """Takes out our shapes, or those of an expelled `agency` whose heir we are."""
        with encoding("names or agency"):
            request = wire.EraseRequest(names=as_list(names), agency=agency)
        return self._revise(self._line.stub.Erase, request)

    def get(
        self,
        names: Iterable[str] = (),
        *,
        classes: Iterable[str] = (),
        agencies: Iterable[str] = (),
        tick: int | None = None,
    ) -> dict[str, Any]:
        """A FeatureCollection, as `GeoDataFrame.from_features` takes it, with its `tick`.

        Its `stale` lists the regions that keep some agencies' shapes and are not being heard from.
        """
        with encoding("names, classes, agencies or tick"):
            choice = encode_choice(Inside(names, classes=classes, agencies=agencies))
            request = wire.GetShapesRequest(shapes=choice, tick=tick)
        with plainly(self._line.address):
            parts = list(self._line.stub.GetShapes(request, metadata=self._line.metadata))
        return {
            "type": "FeatureCollection",
            "tick": parts[0].tick,
            "stale": [each.region for each in parts[0].stale],
            "features": [json.loads(text) for part in parts for text in part.features],
        }

    def _revise(self, send: Any, request: wire.DrawRequest | wire.EraseRequest) -> Revision:
        line = self._line
        with plainly(line.address), line.begin_call() as call:
            try:
                answer = send(request, metadata=line.metadata + call.headers)
            except grpc.RpcError as error:
                if is_gateways_word(error):
                    call.is_settled = said_with(error, "baton-code") != "unknown"
                    raise
                raise OutcomeUnknownError(
                    f"the gateway at {line.address} gave no answer, "
                    f"so the shapes may have changed: {cause_of(error)}"
                ) from None
            call.is_settled = True
        return Revision(answer.tick, tuple(answer.names))


def _as_text(given: Any, properties: Mapping[str, Any] | None) -> str:
    if isinstance(given, str) and not properties:
        return given
    # A frame's coordinates may be in any system, which its GeoJSON would not say.
    if getattr(given, "crs", None):
        given = given.to_crs(4326)
    whole = json.loads(given) if isinstance(given, str) else given
    whole = dict(getattr(whole, "__geo_interface__", whole))
    if properties:
        is_bare = whole.get("type") not in ("Feature", "FeatureCollection")
        features = [{"geometry": whole}] if is_bare else whole.get("features", [whole])
        features = [
            {**each, "properties": {**(each.get("properties") or {}), **properties}}
            for each in features
        ]
        whole = {"crs": whole.get("crs"), "features": features}
    return json.dumps(whole, default=_plain, allow_nan=False)


def _plain(value: Any) -> Any:
    """NumPy's numbers and arrays, and dates and times."""
    for way in ("isoformat", "tolist"):
        if hasattr(value, way):
            return getattr(value, way)()
    raise TypeError(f"{value!r} cannot be written as JSON")
