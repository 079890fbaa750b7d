# The wait on separate machines

## The questions

One machine cannot run 60 producers with two cores each, and its kernel cannot delay packets. So these need separate machines:

1. Where does the wait go on dividend day, at 300 ms and at 2 s blocks, and with 19 producers silent? Does the entry node still collapse, now that its syncs are 10 ms apart?
2. What does each change that this suggests gain by itself?
3. Do the required figures hold on the final code, and which slot bears faults best?
