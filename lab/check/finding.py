"""What one check comes to."""

from dataclasses import dataclass, field


@dataclass
class Result:
    examined: int = 0
    breaches: list[str] = field(default_factory=list)
    figure: str = ""
    notes: list[str] = field(default_factory=list)

    def expect(self, holds: bool, breach: str) -> None:
        self.examined += 1
        if not holds:
            self.breaches.append(breach)
