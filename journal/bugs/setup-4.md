# setup-4

The same bug as [relay-2](relay-2.md), which another tester, a model, found too. Fixed.
