"""Serves a table of entities by Arrow Flight: whole, by id, or by box.

Arrow has no indexes, so it keeps the rows' order by id and by x, and searches those.
"""

import json
import sys
from typing import Any

import numpy as np
from pyarrow import feather, flight


class Server(flight.FlightServerBase):  # type: ignore[misc]
    def __init__(self, port: str, path: str) -> None:
        self.batches = feather.read_table(path)
        self.table = self.batches.combine_chunks()
        ids, x, y = (self.table[name].to_numpy() for name in ("id", "x_m", "y_m"))
        self.by_id, self.by_x = np.argsort(ids), np.argsort(x)
        self.ids, self.x, self.y = ids[self.by_id], x[self.by_x], y[self.by_x]
        super().__init__(f"grpc://127.0.0.1:{port}")

    def do_get(self, _context: Any, ticket: Any) -> Any:
        match json.loads(ticket.ticket):
            case {"id": entity}:
                rows = self.table.slice(self.by_id[self.ids.searchsorted(entity)], 1)
            case {"box": [west, south, east, north]}:
                strip = slice(*self.x.searchsorted([float(west), float(east)]))
                y = self.y[strip]
                rows = self.table.take(self.by_x[strip][(south <= y) & (y < north)])
            case _:
                rows = self.batches
        return flight.RecordBatchStream(rows)


if __name__ == "__main__":
    Server(*sys.argv[1:]).serve()
