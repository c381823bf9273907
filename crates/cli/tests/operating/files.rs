//! A file is paid once, however its runs end, on a cluster that requires signatures.
