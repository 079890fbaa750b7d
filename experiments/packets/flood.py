#!/usr/bin/env python3
"""Floods one of four producers with reads, pauses it for 8 s, and shows whether it catches up."""
import collections, glob, http.client, json, os, signal, subprocess, sys, tempfile, threading, time, urllib.request

binary, rate = sys.argv[1], int(sys.argv[2])
cores = sorted(os.sched_getaffinity(0))
def pin(pid: int, its: list[int]) -> None:
    subprocess.run(["taskset", "-apc", ",".join(map(str, its)), str(pid)], capture_output=True, check=False)
def get(url: str) -> dict:
    return json.load(urllib.request.urlopen(url, timeout=5))
def times(pid: int) -> collections.Counter:
    found: collections.Counter = collections.Counter()
    for task in glob.glob(f"/proc/{pid}/task/*"):
        try:
            name, (ran, queued, _) = open(f"{task}/comm").read().strip(), open(f"{task}/schedstat").read().split()
            found.update({name: int(ran) // 10**6, name + ".queued": int(queued) // 10**6})
        except OSError: pass
    return found
answered = 0
def flood(api: str, other: str) -> None:
    global answered
    while True:
        try:
            link = http.client.HTTPConnection(api.removeprefix("http://"))
            while True:
                link.request("GET", f"/v1/blocks/{wanted}/outcomes")
                reply = link.getresponse(); reply.read()
                answered += reply.status == 200
        except (OSError, http.client.HTTPException): time.sleep(0.1)
with tempfile.TemporaryDirectory() as work:
    open(f"{work}/load.toml", "w").write(f'seed = 1\nduration = "42s"\n[network]\nproducers = 4\n[load]\nrate = {rate}\naccounts = 100_000\nsenders = 50_000\nkeys = "uniform"\ntokens = 0.95\nreads = 0\nrequest_size = 50\n')
    devnet = subprocess.Popen([binary, "devnet", "--json", "--dir", f"{work}/net", "--profile", "large", "--base-port", "20100", "--setting", "process.threads=2"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    try:
        started = json.loads(devnet.stdout.readline()); *others, victim = started["nodes"]
        pin(victim["pid"], cores[:int(sys.argv[3])]); pin(os.getpid(), cores[2:])
        for it in others: pin(it["pid"], cores[2:])
        bench = subprocess.Popen([binary, "bench", f"{work}/load.toml", "--json", "--key", started["key"], "--api", ",".join(it["api"] for it in others)], stdout=open(f"{work}/report", "w"), stderr=subprocess.PIPE, text=True)
        for line in bench.stderr:
            if "The load begins" in line: break
        assert bench.poll() is None and "The load begins" in line, open(f"{work}/report").read()
        height = lambda node: get(node["api"] + "/v1/status")["height"]
        time.sleep(6); wanted = height(victim)
        for _ in range(64): threading.Thread(target=flood, args=[victim["api"], ""], daemon=True).start()
        for step in range(6):
            if step == 2:
                os.kill(victim["pid"], signal.SIGSTOP); time.sleep(8); os.kill(victim["pid"], signal.SIGCONT); print("paused for 8 s")
            before, answered, lags = times(victim["pid"]), 0, []
            for _ in range(16):
                time.sleep(0.25); lags.append(height(others[0]) - height(victim))
            grown = times(victim["pid"]) - before
            print("behind", "".join(str(min(9, max(0, it))) for it in lags), f"reads/s {answered // 4}", {it: grown[it] // 4 for it in ["execute", "execute.queued", "api", "replica.queued", "vote-lane.queued"]}, flush=True)
        bench.communicate()
        report = json.loads(open(f"{work}/report").readline())
        print({it: report.get(it) for it in ["p99_ms", "final_per_s", "violations", "error"]})
    finally:
        devnet.send_signal(signal.SIGINT); devnet.wait()
