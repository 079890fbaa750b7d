// Delays, drops and counts the TCP packets that are routed to the device `far`.
// Usage: wire DELAY_MS LOSS_PER_THOUSAND. Every 2 s it prints a line of counts for each lane.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { QUEUE = 1 << 16, KINDS = 5 };
static const char *NAMES[KINDS] = {"clients", "votes", "batches", "catch-up", "stripes"};
static struct { int64_t due_us; int length; uint8_t bytes[1500]; } queue[QUEUE];
// A connection's kind, by a hash of its ports. The last byte of a greeting is its lane.
static uint8_t kinds[1 << 26];
static long full[KINDS], part[KINDS], bare[KINDS], payload[KINDS];

static int64_t now_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000LL + time.tv_nsec / 1000;
}

static int count(const uint8_t *packet, int length) {
  const uint8_t *tcp = packet + (packet[0] & 15) * 4, *data = tcp + (tcp[12] >> 4) * 4;
  uint32_t from = tcp[0] << 8 | tcp[1], to = tcp[2] << 8 | tcp[3];
  uint8_t *kind = &kinds[((from < to ? from << 16 | to : to << 16 | from) * 2654435761u) >> 6];
  int bytes = packet + length - data;
  if (bytes == 79 && !memcmp(data, "marrowgate", 10) && data[78] + 1 > *kind)
    *kind = data[78] < 3 ? data[78] + 1 : 4;
  (bytes == 0 ? bare : length == 1500 ? full : part)[*kind]++;
  payload[*kind] += bytes;
  return *kind;
}

int main(int argc, char **argv) {
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq request = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (argc != 3 || ioctl(device, TUNSETIFF, &request)) return 1;
  int64_t delay_us = atoi(argv[1]) * 1000, report_us = 0;
  for (unsigned head = 0, tail = 0;;) {
    int64_t now = now_us();
    for (; head != tail && queue[head % QUEUE].due_us <= now; head++)
      if (write(device, queue[head % QUEUE].bytes, queue[head % QUEUE].length) < 0) perror("write");
    for (int length; tail - head < QUEUE && (length = read(device, queue[tail % QUEUE].bytes, 1500)) > 0;) {
      if (queue[tail % QUEUE].bytes[0] >> 4 != 4) continue;
      int is_client = count(queue[tail % QUEUE].bytes, length) == 0;
      if (is_client) {
        if (write(device, queue[tail % QUEUE].bytes, length) < 0) perror("write");
      } else if (rand() % 1000 >= atoi(argv[2])) {
        queue[tail % QUEUE].due_us = now + delay_us;
        queue[tail++ % QUEUE].length = length;
      }
    }
    if (now >= report_us) {
      for (int kind = 0; kind < KINDS; kind++) {
        printf("%ld %s %ld %ld %ld %ld\n", now / 1000000, NAMES[kind], full[kind], part[kind], bare[kind], payload[kind]);
        full[kind] = part[kind] = bare[kind] = payload[kind] = 0;
      }
      fflush(stdout);
      report_us = now / 2000000 * 2000000 + 2000000;
    }
    int64_t wait_us = head == tail ? 100000 : queue[head % QUEUE].due_us - now;
    ppoll(&(struct pollfd){device, POLLIN}, 1, &(struct timespec){0, wait_us * 1000}, NULL);
  }
}
