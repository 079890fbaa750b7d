# Sparing the disk on the large day

## The third trial on sixty producers

The question is whether the disk still gives way with these changes, and what gives way next. One machine cannot say: 67 nodes need over 100 cores and a terabyte of disk, and
the miss appears only where the state outgrows a machine's memory.
