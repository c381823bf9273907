# N2: `hold confirm` under a used number said "settled" of another hold

This is partly fixed. [W8](bug-W8-repeated-commands.md#still-open) says how it shows, why the command cannot tell it from a true repeat, what it now prints, and which test is expected to fail.
