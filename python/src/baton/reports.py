"""Position reports and removals, as columns. Only this module and `frames` need NumPy."""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Set, ValuesView
from typing import Any

import grpc
import numpy as np
from numpy.typing import NDArray

from .entities import encode_kind
from .errors import (
    BatonError,
    InvalidError,
    OutcomeUnknownError,
    UnavailableError,
    cause_of,
    encoding,
    error_for,
    from_call,
    is_gateways_word,
    plainly,
)
from .labels import encode_priority
from .line import UPLOAD_BYTES_MAX, Line
from .tally import Failure, Tally
from .v1 import report_pb2 as wire

NUMBERS = ("x_m", "y_m", "lon", "lat", "vx_mps", "vy_mps", "altitude_m", "heading_deg")
TEXTS = ("name", "type", "tags")
OF_A_NEW_ENTITY = ("kind", "attributes", "priority", *TEXTS)
COLUMNS = ("key", "tick", *NUMBERS, *OF_A_NEW_ENTITY)
PART_BYTES = UPLOAD_BYTES_MAX
# The most that a row takes, apart from its attributes and the text of its label.
ROW_BYTES = 225
PARTS_UNANSWERED_MAX = 48
LENGTH_DELIMITED = 2

Message = wire.Reports | wire.Removals


def gather(table: Any, given: Mapping[str, Any]) -> dict[str, Any]:
    """The columns that are given by name, and the rest from the table. Its others are ignored."""
    if unknown := given.keys() - COLUMNS:
        raise InvalidError(f"{min(unknown)} is not a column: there are {', '.join(COLUMNS)}")
    if table is None:
        table = {}
    levels = list(getattr(getattr(table, "index", None), "names", ()))
    if indexed := [levels.index(name) for name in COLUMNS if name in levels and name not in table]:
        table = table.reset_index(indexed)
    names = (table.dtype.names or ()) if isinstance(table, np.ndarray) else table
    columns = {name: table[name] for name in COLUMNS if name in names} | dict(given)
    return {name: values for name, values in columns.items() if values is not None}


def send(line: Line, method: Any, blank: Callable[[], Message], given: Mapping[str, Any]) -> Tally:
    if "key" not in given:
        raise InvalidError("key: it is missing")
    columns = {name: _column(name, values) for name, values in given.items()}
    keys = columns["key"]
    for name, values in columns.items():
        if len(values) not in (1, len(keys)):
            raise InvalidError(
                f"{name}: give one value, or one for each of the {len(keys)} keys, "
                f"not {len(values)}"
            )
    # Encoded first, so that nothing is sent if a cell is bad.
    parts = list(_parts(columns, blank))
    # Parts race, and a key's first row makes its entity.
    is_ordered = any(len(columns.get(name, ())) > 1 for name in OF_A_NEW_ENTITY)
    with plainly(line.address), line.begin_call() as call:

        def send_part(part: Message) -> Any:
            return method.future(part, metadata=line.metadata + call.headers)

        try:
            tally = _send_parts(send_part, parts, keys, is_ordered, line.address)
        except BatonError as error:
            call.is_settled = not isinstance(error, OutcomeUnknownError)
            raise
        errors = (it.error for it in tally.failures)
        call.is_settled = not any(isinstance(it, OutcomeUnknownError) for it in errors)
    return tally


def _send_parts(
    send_part: Callable[[Message], Any],
    parts: list[tuple[int, Message]],
    keys: Any,
    is_ordered: bool,
    address: str,
) -> Tally:
    tally = Tally()
    unanswered: deque[tuple[int, Any]] = deque()

    def await_parts(left: int) -> None:
        while len(unanswered) > left:
            _add(tally, keys, *unanswered.popleft())

    under_way: set[str] = set()
    try:
        for first, message in parts:
            if is_ordered:
                if not under_way.isdisjoint(message.key):
                    await_parts(0)
                    under_way.clear()
                under_way.update(message.key)
            unanswered.append((first, send_part(message)))
            await_parts(PARTS_UNANSWERED_MAX - 1)
        await_parts(0)
    except grpc.RpcError as error:
        # The refusal of one part says nothing of the others.
        if is_gateways_word(error) and len(parts) == 1:
            if error.code() == grpc.StatusCode.ABORTED:
                late = f"the rows reached the gateway at {address} too late: {cause_of(error)}"
                raise UnavailableError(late) from None
            raise from_call(error, address) from None
        raise OutcomeUnknownError(
            f"the gateway at {address} has not answered for every row, so they may have "
            f"taken effect, or may yet. Sending them again is safe: {cause_of(error)}"
        ) from None
    finally:
        for _, future in unanswered:
            future.cancel()
    tally.failures.sort(key=lambda failure: failure.row)
    return tally


def _add(tally: Tally, keys: Any, first: int, future: Any) -> None:
    part: wire.Tally = future.result()
    tally.applied += part.applied
    tally.left_out += part.left_out
    tally.superseded += part.superseded
    for failure in part.failures:
        error = error_for(failure.code, failure.message)
        tally.failures += (Failure(first + row, keys[first + row], error) for row in failure.rows)


def _column(name: str, values: Any) -> list[Any] | NDArray[np.float64]:
    with encoding(name):
        if name in NUMBERS or name == "tick":
            numbers = _flat(name, values, "<f8")
            return _ticks(numbers) if name == "tick" else numbers
        cells = _flat(name, values, object).tolist()
        if name == "key":
            return [cell if isinstance(cell, str) else _whole_number(cell) for cell in cells]
        if name == "kind":
            cells = ["vehicle" if _is_empty(cell) else cell for cell in cells]
            kinds = {cell: encode_kind(cell) for cell in set(cells)}
            return [kinds[cell] for cell in cells]
        if name == "priority":
            words: list[Any] = [_text(name, cell) or None for cell in cells]
            priorities = {word: encode_priority(word) for word in set(words)}
            return [priorities[word] for word in words]
        if name in TEXTS:
            return [cell if isinstance(cell, str) else _text(name, cell) for cell in cells]
        cells = [b"" if _is_empty(cell) else cell for cell in cells]
        return [
            cell.encode() if isinstance(cell, str) else bytes(memoryview(cell)) for cell in cells
        ]


def _flat(name: str, values: Any, dtype: Any) -> NDArray[Any]:
    if isinstance(values, Set | ValuesView | Iterator):
        values = list(values)
    if np.ma.isMaskedArray(values):
        # Otherwise what lies under the mask would be sent.
        values = np.where(np.ma.getmaskarray(values), np.nan, values.data.astype(object))
    try:
        array = np.atleast_1d(np.asarray(values, dtype))
    except TypeError:
        # NumPy makes no number of the empty cells that pandas has.
        array = np.atleast_1d(np.array(values, object))
        array[np.vectorize(_is_empty, [bool])(array)] = np.nan
        array = array.astype(dtype)
    if array.ndim != 1:
        raise InvalidError(f"{name}: give one column, not an array of shape {array.shape}")
    return array


def _is_empty(cell: object) -> bool:
    # These are how pandas leaves a cell empty, and how NumPy prints a masked one.
    return not isinstance(cell, str | bytes) and str(cell) in ("None", "nan", "<NA>", "NaT", "--")


def _text(name: str, cell: object) -> str:
    if isinstance(cell, str):
        return cell
    if _is_empty(cell):
        return ""
    raise InvalidError(f"{name}: give text, not {cell!r}")


def _whole_number(key: object) -> str:
    # A float is refused, since 7.0 would be another key than 7, and every NaN the same one.
    if isinstance(key, bool) or not isinstance(key, int | np.integer):
        raise InvalidError(f"key: give a list of text or whole numbers, not {key!r}")
    return str(key)


def _ticks(numbers: NDArray[np.float64]) -> list[int]:
    is_tick = (numbers >= 0) & (numbers < 1 << 32) & (numbers == np.floor(numbers))
    if not is_tick.all():
        raise InvalidError(f"tick: give whole ticks, not {numbers[~is_tick][0]}")
    return list(map(int, numbers.tolist()))


def _parts(
    columns: Mapping[str, Any], blank: Callable[[], Message]
) -> Iterator[tuple[int, Message]]:
    """Each message, with the number of its first row."""
    longest = max(map(len, columns.get("attributes", ())), default=0)
    # A character takes up to four bytes.
    longest += 4 * sum(max(map(len, columns.get(name, ())), default=0) for name in TEXTS)
    rows = max(1, PART_BYTES // (ROW_BYTES + longest))
    for first in range(0, len(columns["key"]), rows):
        message = blank()
        for name, values in columns.items():
            cells = values if len(values) == 1 else values[first : first + rows]
            if name in NUMBERS:
                field = message.DESCRIPTOR.fields_by_name[name].number
                message.MergeFromString(_packed(field, cells.tobytes()))
            else:
                with encoding(name):
                    getattr(message, name).extend(cells)
        yield first, message


def _packed(field: int, doubles: bytes) -> bytes:
    """A packed field is encoded as bytes are, so no number need become a Python object."""
    length_and_bytes = wire.Reports(attributes=[doubles]).SerializeToString()[1:]
    return bytes([field << 3 | LENGTH_DELIMITED]) + length_and_bytes
