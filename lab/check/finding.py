"""What one check comes to."""

from dataclasses import dataclass, field


@dataclass
class Result:
    examined: int = 0
    breaches: list[str] = field(default_factory=list)
    figure: str = ""
    notes: list[str] = field(default_factory=list)

    # When each breach of a timing promise began and ended.
    times: dict[str, tuple[float, float]] = field(default_factory=dict)

    def expect(self, holds: bool, breach: str, during: tuple[float, float] | None = None) -> None:
        self.examined += 1
        if not holds:
            self.breaches.append(breach)
            self.times |= {breach: during} if during else {}
