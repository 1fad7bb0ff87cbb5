/* Preloaded into a validator, it logs each write, sync and removal to $WRITE_LOG/PID, so that
   `torn.py` can work out what a disk might hold after a power cut. Each sync takes 20 ms longer. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
static int log_file;
static uint64_t tickets;

__attribute__((constructor)) static void begin(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", getenv("WRITE_LOG"), getpid());
    log_file = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
}

/* Five numbers (kind, ticket, offset, the lengths of the path and the data), the path, the data. */
static uint64_t note(char kind, uint64_t ticket, const char *path, uint64_t at,
                     const struct iovec *parts, int count, size_t most) {
    int error = errno;
    uint64_t head[5] = {kind, ticket ?: __sync_add_and_fetch(&tickets, 1), at, strlen(path), most};
    size_t end = sizeof head + head[3];
    char *all = malloc(end + most);
    memcpy(mempcpy(all, head, sizeof head), path, head[3]);
    for (int nth = 0; nth < count; end += parts[nth++].iov_len)
        memcpy(all + end, parts[nth].iov_base, parts[nth].iov_len);
    if (write(log_file, all, end) != (ssize_t)end) abort();
    free(all);
    errno = error;
    return head[1];
}

static uint64_t note_file(char kind, int file, uint64_t at, const struct iovec *parts, int count) {
    char link[64], path[4096] = {0};
    size_t bytes = 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0) abort();
    for (int nth = 0; nth < count; nth++) bytes += parts[nth].iov_len;
    return note(kind, 0, path, at, parts, count, bytes);
}

static void synced(uint64_t ticket) {
    usleep(20000);
    note('D', ticket, "", 0, NULL, 0, 0);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    note_file('W', file, at, &(struct iovec){(void *)bytes, count}, 1);
    return REAL(pwrite64)(file, bytes, count, at);
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t at, int flags) {
    uint64_t ticket = note_file('W', file, at, parts, count);
    ssize_t done = REAL(pwritev2)(file, parts, count, at, flags);
    if (done > 0 && flags & RWF_DSYNC) synced(ticket);
    return done;
}

int ftruncate64(int file, off64_t length) {
    note_file('T', file, length, NULL, 0);
    return REAL(ftruncate64)(file, length);
}

int fsync(int file) { return synced(note_file('S', file, 0, NULL, 0)), 0; }
int fdatasync(int file) { return fsync(file); }

int unlink(const char *path) {
    int result = REAL(unlink)(path);
    if (!result) note('U', 0, path, 0, NULL, 0, 0);
    return result;
}
