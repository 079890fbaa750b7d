import collections, glob, json, subprocess, sys, time, urllib.request
binary, work, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])
started = json.load(open(f"{work}/nodes")); nodes = started["nodes"]; n = len(nodes)
def threads() -> collections.Counter:
    found: collections.Counter = collections.Counter()
    for node in nodes:
        for task in glob.glob(f"/proc/{node['pid']}/task/*"):
            try:
                name = open(f"{task}/comm").read().strip()
                ran, _, turns = map(int, open(f"{task}/schedstat").read().split())
                found[name, "ms"] += ran / 1e6; found[name, "turns"] += turns
            except OSError: pass
    return found
bench = subprocess.Popen([binary, "bench", f"{work}/load.toml", "--json", "--key", started["key"], "--api", ",".join(it["api"] for it in nodes)], stdout=open(f"{work}/report", "w"), stderr=subprocess.PIPE, text=True)
for line in bench.stderr:
    if "The load begins" in line: break
time.sleep(6); began, before = time.time(), threads()
span = (seconds - 7) // 2 * 2
time.sleep(span); after = threads()
bench.communicate()
rows = collections.defaultdict(list)
for line in open(f"{work}/counts"):
    at, kind, *counts = line.split()
    if began + 1 < int(at) <= began + span: rows[kind].append(list(map(int, counts)))
total = 0.0
for kind, lines in rows.items():
    full, part, bare, size = (sum(it) / len(lines) / n / (n - 1) for it in zip(*lines))
    if kind != "clients": total += full + part + bare
    print(f"{kind:9} full {full:5.1f} partial {part:5.1f} bare {bare:5.1f} bytes {size:.0f}")
print(f"packets on a link, one way, in 2 s: {total:.1f}")
names = sorted({it for it, _ in after}, key=lambda it: before[it, "ms"] - after[it, "ms"])[:8]
print("ms/s(turns/s):", *(f"{it} {(after[it,'ms']-before[it,'ms'])/n/span:.1f}({(after[it,'turns']-before[it,'turns'])/n/span:.0f})" for it in names))
report = json.loads(open(f"{work}/report").readline())
print({it: report.get(it) for it in ["p50_ms", "p99_ms", "windows_p99_ms", "final_per_s", "refused_as_full", "violations", "error"]})
sums: collections.Counter = collections.Counter()
for node in nodes:
    for line in urllib.request.urlopen(node["api"] + "/metrics").read().decode().splitlines():
        name, _, value = line.rpartition(" ")
        if not line.startswith("#") and "bucket" not in name: sums[name.removeprefix("marrowgate_")] += float(value)
print({it: sums[it] for it in ["peer_widenings_total", "fetched_batches_total", 'job_seconds_count{job="join"}']})
print({it.split('"')[1]: round(1000 * sums[it] / sums[it.replace("_sum", "_count")]) for it in list(sums) if "stage=" in it and "_sum" in it and sums[it]})
