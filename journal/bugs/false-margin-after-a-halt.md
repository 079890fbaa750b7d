# F1448: a false margin after a halt

**Found by** an independent, model-run test of the console.

**How it showed.** Two of four producers were stopped for 25 s. After their return both margins read "-1, too few are healthy" for 20 s, while blocks became final. That happened in two of three tries.

**Cause.** Not traced. It lies in the node, since `marrowgate producers` says the same.

**Fix.** None yet.

**Test.** None yet.
