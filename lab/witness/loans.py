"""Who may command an entity that is offered or lent, by our own reading of the documents."""

from dataclasses import dataclass
from typing import Any, NamedTuple

Command = dict[str, Any]


class Loan(NamedTuple):
    offered_to: str | None = None
    lent_to: str | None = None

    def allows(self, command: Command, owner: str) -> bool:
        agency = command["agency"]
        match command["verb"]:
            case "retire":
                return agency == owner
            case "offer":
                return agency == owner and not self.lent_to
            case "accept":
                return agency == self.offered_to
            case "recall":
                return any(self) and agency in (owner, *self)
        return agency == (self.lent_to or owner)

    def after(self, command: Command) -> "Loan":
        match command["verb"]:
            case "offer":
                return Loan(offered_to=command["to"])
            case "accept":
                return Loan(lent_to=command["agency"])
            case "recall":
                return Loan()
        return self


@dataclass
class Step:
    """A command that took effect, and the loan that it left."""

    tick: int
    command: Command
    loan: Loan


def replay(sent: list[Command], effects: list[tuple[int, str]], is_retired: bool) -> list[Step]:
    """Pairs each (tick, agency) that the history has for one vehicle with that agency's next
    command. An effect with no command left is a breach of promise 12, and has the verb `unsent`.
    """
    waiting = [it for it in sent if it["outcome"] != "failed" and it["verb"] != "retire"]
    steps, loan = [], Loan()
    for number, (tick, agency) in enumerate(effects, 1):
        command = {"verb": "unsent", "agency": agency, "outcome": "unknown", "sent": 0}
        if is_retired and number == len(effects):
            command["verb"] = "retire"
        elif theirs := next((it for it in waiting if it["agency"] == agency), None):
            waiting.remove(command := theirs)
        loan = loan.after(command)
        steps.append(Step(tick, command, loan))
    return steps
