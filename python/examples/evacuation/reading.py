"""Opening other people's files, and saying what is wrong with them."""

import gzip
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from io import BufferedIOBase
from pathlib import Path
from xml.etree.ElementTree import ParseError


class FileError(Exception):
    def __init__(self, path: Path, problem: object) -> None:
        super().__init__(f"{path}: {problem}")


@contextmanager
def opened(path: Path) -> Iterator[BufferedIOBase]:
    """Compressed or not, whatever its name. What goes wrong in reading it becomes a `FileError`."""
    try:
        with path.open("rb") as file:
            yield gzip.GzipFile(fileobj=file) if file.peek(2)[:2] == b"\x1f\x8b" else file
    except KeyError as error:
        raise FileError(path, f"{error} is missing") from None
    except (OSError, EOFError, ValueError, ParseError, zlib.error) as error:
        raise FileError(path, error) from None
