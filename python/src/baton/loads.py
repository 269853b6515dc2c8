"""Sending any number of commands, in as many calls as they need."""

from collections.abc import Callable, Iterable
from contextlib import ExitStack

import grpc
from tqdm import tqdm

from . import commands
from .commands import Answer, Command
from .errors import OutcomeUnknownError, UnavailableError, cause_of, from_call
from .line import Line
from .v1.command_pb2 import Commands

# A load that is done sooner shows no progress bar.
PROGRESS_AFTER_S = 2


def send(line: Line, load: Iterable[Command], progress: bool | None) -> list[Answer]:
    # Encoded first, so that nothing is sent if one of them is not a command at all.
    batches = list(commands.encode_batches(load))
    total, hidden = _count(batches), None if progress is None else not progress
    answers: list[Answer] = []
    with tqdm(total=total, unit=" commands", delay=PROGRESS_AFTER_S, disable=hidden) as bar:
        # Each begins when the last has been answered, which keeps an entity's commands in order.
        for upload in commands.in_uploads(batches):
            try:
                its_answers, broken_by = _send_upload(line, upload, bar.update)
            except grpc.RpcError as error:
                return answers + [
                    from_call(error, line.address) for _ in range(len(answers), total)
                ]
            answers += its_answers
            if broken_by is not None:
                silence = f"the gateway at {line.address} gave no answer"
                lost = f"{silence}, so this may yet take effect: {broken_by}"
                answers += (
                    OutcomeUnknownError(lost) for _ in range(len(its_answers), _count(upload))
                )
                unsent = f"{silence} to earlier commands, so this was not sent: {broken_by}"
                return answers + [UnavailableError(unsent) for _ in range(len(answers), total)]
    return answers


def _send_upload(
    line: Line, batches: list[Commands], on_answers: Callable[[int], object]
) -> tuple[list[Answer], str | None]:
    """The answers, and why if some are missing. If it raises gRPC's error, it has sent none."""
    answers: list[Answer] = []
    why = "it ended the call"
    with line.begin_call() as call, ExitStack() as ending:
        try:
            replies = line.send_many(batches, call.headers)
        except grpc.RpcError:
            call.is_settled = True
            raise
        # Or after a Ctrl-C, gRPC's own thread would go on sending the rest.
        ending.callback(replies.cancel)
        try:
            for reply in replies:
                answers.extend(map(commands.decode_answer, reply.answers))
                on_answers(len(reply.answers))
        except grpc.RpcError as error:
            why = cause_of(error)
        is_answered = len(answers) == _count(batches)
        has_unknown = any(isinstance(each, OutcomeUnknownError) for each in answers)
        call.is_settled = is_answered and not has_unknown
    return answers, None if is_answered else why


def _count(batches: list[Commands]) -> int:
    return sum(len(batch.commands) for batch in batches)
