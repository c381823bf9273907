# The time that the packages' machine may run

**Summary:** The emulated machine is ended after 1,800 s in place of 900. No assertion has changed.

Its script now installs, upgrades and purges three packages in place of two, and pays through the connector. It passed in 879 s on busy cores. It has not failed, but the bound would soon have ended a sound run.
That bound only ends a machine that hangs. The script's own waits for payments and logs keep their limit of 120 s. An independent reading found the test as strict as before.
