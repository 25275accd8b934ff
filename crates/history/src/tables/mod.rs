//! The tables that segments are folded into, one file for each lifetime of data.
