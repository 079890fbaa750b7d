"""Processor time for each vote, out and in, among idle producers: votes.py BINARY PRODUCERS CORES"""
import glob, re, signal, subprocess, sys, tempfile, time, urllib.request

binary, count, cores = sys.argv[1], int(sys.argv[2]), sys.argv[3]


def sample(devnet):
    lane = whole = 0
    for node in subprocess.check_output(["pgrep", "-P", str(devnet)], text=True).split():
        for task in glob.glob(f"/proc/{node}/task/*"):
            name, rest = open(f"{task}/stat").read().rsplit(")", 1)
            ticks = sum(map(int, rest.split()[11:13]))
            whole, lane = whole + ticks, lane + ticks * name.endswith("vote-lane")
    text = urllib.request.urlopen("http://127.0.0.1:17400/metrics").read().decode()
    return lane, whole, float(re.search(r"^marrowgate_final_height (\S+)", text, re.M)[1])


with tempfile.TemporaryDirectory() as work:
    plan = f"--producers {count} --profile fast --base-port 17400 --setting process.threads=2"
    command = ["taskset", "-c", cores, binary, "devnet", "--dir", f"{work}/net", *plan.split()]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as devnet:
        try:
            time.sleep(8)
            before = sample(devnet.pid)
            time.sleep(9)
            lane, whole, blocks = (b - a for a, b in zip(before, sample(devnet.pid)))
        finally:
            devnet.send_signal(signal.SIGINT)
each = 10_000 / blocks / count / (3 * (count - 1))
print(f"{blocks:.0f} blocks: vote lane {lane * each:.1f} µs a vote, whole node {whole * each:.1f}")
