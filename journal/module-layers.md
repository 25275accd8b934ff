# The program's modules in layers

Fourteen files of `crates/node` imported each other in one circle. Each held a part of the instance, such as the history, beside
the thread that keeps it up. The instance names every part, and each thread names the instance.

| Option | Verdict |
|---|---|
| Give each thread only the parts that it uses | Several use five or more, and whether the instance is active yet, so the lists would be copies of it |
| A crate for each layer | The compiler would keep the order, at the price of new crates for 3,000 lines |
| **Parts, then the instance, then the threads in `duties/`, then the takeover and the start** | Chosen. The code only moved |

The first two were weighed on paper. `tests/layers.rs` fails if top-level modules form a circle again. It does not look inside a folder.

Two fault injectors remain. The testbed's strikes namespaces, and `lab/check/strike.py` strikes a real machine. Merging them was not tried.
