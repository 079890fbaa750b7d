# Where the time goes on release 0.5.0

## The questions

One machine cannot give 60 producers two cores each, and its kernel cannot delay packets. So these need separate machines. They were written down before the runs.

1. How long does a sender wait on the whole dividend day, how far is that from the limit, and where does the time go: computing, sending, the disk or waiting?
2. Which producers finish each block last, and why?
3. What gives way first in the fast profile, and under a rising rate?
4. Where does the large day's time go once the load machine is not the limit, and why does a producer stand still?
