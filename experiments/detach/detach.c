/* Bug 840: glibc's pthread_detach reads a thread's descriptor after the thread may have freed it.
 *
 *     cc -pthread -mno-red-zone -Wl,-z,now detach.c -o detach; ./detach; ./detach waiting
 *
 * A busy machine can stop the caller at any instruction. So this lets the thread end after the first
 * one, then after the second, and so on, by x86-64's trap flag. The stack is too large for glibc's
 * cache, as are many that end together, so the next thread that ends unmaps it.
 * With an argument, the thread waits until it is detached. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static sem_t may_end[2];
static volatile int steps_left;

static void end_both(void) {
    for (int i = 0; i < 2; i++) sem_post(&may_end[i]), usleep(30000);
}

static void on_step(int signal) {
    if (--steps_left == 0) end_both();
}

static void *run(void *own) {
    sem_wait(own);
    return NULL;
}

int main(int count, char **words) {
    pthread_attr_t large;
    pthread_attr_init(&large), pthread_attr_setstacksize(&large, 64 << 20);
    sem_init(&may_end[0], 0, 0), sem_init(&may_end[1], 0, 0), signal(SIGTRAP, on_step);
    for (int steps = 1; steps <= 40; steps++) {
        pthread_t thread, next;
        if (pthread_create(&thread, &large, run, &may_end[0]) || pthread_create(&next, &large, run, &may_end[1])) return 1;
        pthread_detach(next);
        steps_left = words[1] ? 1000 : steps;
        asm volatile("pushf; orq $0x100, (%%rsp); popf" ::: "memory");
        pthread_detach(thread);
        asm volatile("pushf; andq $~0x100, (%%rsp); popf" ::: "memory");
        if (steps_left > 0) end_both();
    }
    puts("no crash");
}
