// Notes a process's live heap every 10 s, as "pid,seconds,KiB" in the file $HEAP_LOG. Needs glibc.
//
//     cc -shared -fPIC heap.c -o heap.so
//     HEAP_LOG=$PWD/heap.csv LD_PRELOAD=$PWD/heap.so lattice drill ...
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static void *note(void *path) {
    for (time_t began = time(NULL);;) {
        sleep(10);
        struct mallinfo2 heap = mallinfo2();
        FILE *log = fopen(path, "a");
        if (!log) return NULL;
        fprintf(log, "%d,%ld,%zu\n", getpid(), time(NULL) - began, (heap.uordblks + heap.hblkhd) >> 10);
        fclose(log);
    }
}

__attribute__((constructor)) static void start(void) {
    pthread_t thread;
    if (getenv("HEAP_LOG")) pthread_create(&thread, NULL, note, getenv("HEAP_LOG"));
}
