/* The control: preloaded into a validator, it makes every sync a lie, so the check must fail. */
#define _GNU_SOURCE
#include <sys/uio.h>

int fsync(int file) { return 0; }
int fdatasync(int file) { return 0; }
int syncfs(int file) { return 0; }

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    return pwritev(file, parts, count, offset);
}
