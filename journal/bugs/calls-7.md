# calls-7

The same bug as [sweep-4](sweep-4.md), which another tester, a model, found too. Fixed.
