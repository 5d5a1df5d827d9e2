/* Forwards the packets between a machine's TUN device and the router's, as a virtual machine's tunnel does.
 *
 * Usage: tunnel MACHINE_DESCRIPTOR ROUTER_DESCRIPTOR DELAY_US PACKET_COST_US
 *
 * A packet that the machine sends is held for DELAY_US. Every packet, in either direction, takes
 * PACKET_COST_US of this process's CPU time, including that of its system calls. */
#define _GNU_SOURCE
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_CAPACITY 4096
#define NS_PER_S 1000000000LL
/* The CPU time above the packets' cost for which later packets are charged less. */
#define MAX_SURPLUS_NS 1000000

static struct packet { int64_t due_ns; ssize_t length; char *bytes; } queue[QUEUE_CAPACITY];
static uint64_t queue_head, queue_tail;
static int64_t packet_cost_ns, charged_ns;

static int64_t read_clock_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * NS_PER_S + now.tv_nsec;
}

/* A device that is down or full drops the packet, as a network would. */
static void forward_packet(int descriptor, const char *bytes, ssize_t length) {
    if (write(descriptor, bytes, length) < 0 || !packet_cost_ns) return;
    charged_ns += packet_cost_ns;
    int64_t used_ns;
    while ((used_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID)) < charged_ns) {}
    if (used_ns - charged_ns > MAX_SURPLUS_NS) charged_ns = used_ns - MAX_SURPLUS_NS;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5) return 2;
    int machine = atoi(arguments[1]), router = atoi(arguments[2]);
    int64_t delay_ns = atoll(arguments[3]) * 1000;
    packet_cost_ns = atoll(arguments[4]) * 1000;
    static char buffer[1 << 16];
    for (;;) {
        int64_t now_ns = read_clock_ns(CLOCK_MONOTONIC);
        struct packet *first = queue_head < queue_tail ? &queue[queue_head % QUEUE_CAPACITY] : NULL;
        int is_due = first && first->due_ns <= now_ns;
        if (is_due) {
            forward_packet(router, first->bytes, first->length);
            free(first->bytes);
            queue_head++;
        }
        int64_t wait_ns = first && !is_due ? first->due_ns - now_ns : 0;
        struct timespec timeout = {wait_ns / NS_PER_S, wait_ns % NS_PER_S};
        short machine_events = queue_tail - queue_head < QUEUE_CAPACITY ? POLLIN : 0;
        struct pollfd devices[] = {{machine, machine_events, 0}, {router, POLLIN, 0}};
        if (ppoll(devices, 2, first ? &timeout : NULL, NULL) <= 0) continue;
        ssize_t length;
        if (devices[0].revents & POLLIN && (length = read(machine, buffer, sizeof buffer)) > 0) {
            int64_t due_ns = read_clock_ns(CLOCK_MONOTONIC) + delay_ns;
            char *bytes = memcpy(malloc(length), buffer, length);
            queue[queue_tail++ % QUEUE_CAPACITY] = (struct packet){due_ns, length, bytes};
        }
        if (devices[1].revents & POLLIN && (length = read(router, buffer, sizeof buffer)) > 0)
            forward_packet(machine, buffer, length);
        /* A device that is still down reports an error at once. */
        if ((devices[0].revents | devices[1].revents) & POLLERR) usleep(1000);
    }
}
