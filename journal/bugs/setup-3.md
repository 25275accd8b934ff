# setup-3

The same bug as [relay-6](relay-6.md), which another tester, a model, found too. Fixed.
