# The CPU time of a listed object

## Problem

A relist storm with 4M objects lists 20.6M objects of 3 KB, 1.2 KB as stored, in pages of 500. At 238801ee each cost the servers about 9 µs.
