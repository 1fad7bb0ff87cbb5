/* Preloaded beside faults.c. In the folder $SYNCED it keeps what the server has synced under $DATA, and nothing else:
 * a file's bytes as file-INODE, and a folder's names as folder-INODE. A sync takes 10 ms longer, and counts only when it ends.
 * power.py makes a disk after a power cut from that. If $SYNCS_LIE is set, no sync counts. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <ftw.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) static typeof(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
#define MUST(holds) do { if (!(holds)) perror("power.c"), abort(); } while (0)
enum { FILES = 1 << 16, SYNC_US = 10000 };

/* The bytes before `clean` have not changed since this process last synced the file. */
static struct file { ino_t inode; off_t clean; pthread_mutex_t syncing; } files[FILES];
static pthread_mutex_t table = PTHREAD_MUTEX_INITIALIZER;

static struct file *find(int fd, struct stat *s) {
    char link[32], path[4096] = {0};
    const char *data = getenv("DATA");
    sprintf(link, "/proc/self/fd/%d", fd);
    /* SYNCS_LIE makes no sync count, which shows that the act `blackouts` can fail. It is off because
     * the act then must fail. Turn it on after changing this file or that act. There is no gain to
     * measure, and no journal entry covers it: see RESULTS.md. */
    if (getenv("SYNCS_LIE") || readlink(link, path, sizeof path - 1) < 0 || strncmp(path, data, strlen(data)) || fstat(fd, s)) return 0;
    pthread_mutex_lock(&table);
    size_t at = s->st_ino % FILES;
    while (files[at].inode && files[at].inode != s->st_ino) at = (at + 1) % FILES;
    files[at].inode = s->st_ino;
    pthread_mutex_unlock(&table);
    return &files[at];
}

static void changed(struct file *file, off_t at) {
    pthread_mutex_lock(&table);
    if (file && at < file->clean) file->clean = at;
    pthread_mutex_unlock(&table);
}

static char *place(char *path, const char *kind, ino_t inode) {
    return sprintf(path, "%s/%s-%lu", getenv("SYNCED"), kind, inode), path;
}

static int reopen(int fd) {
    char link[32];
    return sprintf(link, "/proc/self/fd/%d", fd), open(link, O_RDONLY);
}

/* Keeps these bytes of the file as they are now. If `is_end`, the file ends with them. */
static void keep_bytes(int fd, ino_t inode, off_t from, off_t to, int is_end, int delay_us) {
    char path[4096], link[32], *bytes = malloc(to - from + 1);
    /* A second name, so that no later file gets this inode. */
    sprintf(link, "/proc/self/fd/%d", fd), linkat(AT_FDCWD, link, AT_FDCWD, place(path, "pin", inode), AT_SYMLINK_FOLLOW);
    int source = reopen(fd), copy = open(place(path, "file", inode), O_WRONLY | O_CREAT, 0600);
    ssize_t count = syscall(SYS_pread64, source, bytes, to - from, from);
    MUST(copy >= 0 && count >= 0);
    usleep(delay_us);
    MUST(syscall(SYS_pwrite64, copy, bytes, count, from) == count && !(is_end && syscall(SYS_ftruncate, copy, from + count)));
    free(bytes), close(source), close(copy);
}

static void keep_names(int fd, ino_t inode, int delay_us) {
    char path[4096], draft[4096];
    DIR *folder = fdopendir(reopen(fd));
    FILE *list = fopen(place(draft, "draft", inode), "w");
    MUST(folder && list);
    for (struct dirent *entry; (entry = readdir(folder));) {
        if (!strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..")) continue;
        fprintf(list, "%s %lu %s\n", entry->d_type == DT_DIR ? "folder" : "file", entry->d_ino, entry->d_name);
        linkat(fd, entry->d_name, AT_FDCWD, place(path, "pin", entry->d_ino), 0);
    }
    fclose(list), closedir(folder), usleep(delay_us);
    MUST(!rename(draft, place(path, "folder", inode)));
}

static void keep(int fd, int delay_us) {
    struct stat s;
    struct file *file = find(fd, &s);
    if (!file) return;
    pthread_mutex_lock(&file->syncing), pthread_mutex_lock(&table);
    MUST(!fstat(fd, &s));
    off_t from = file->clean < s.st_size ? file->clean : s.st_size;
    file->clean = s.st_size;
    pthread_mutex_unlock(&table);
    S_ISDIR(s.st_mode) ? keep_names(fd, s.st_ino, delay_us) : keep_bytes(fd, s.st_ino, from, s.st_size, 1, delay_us);
    pthread_mutex_unlock(&file->syncing);
}

int fsync(int fd) { REAL(fsync); return real(fd) ?: (keep(fd, SYNC_US), 0); }
int fdatasync(int fd) { return fsync(fd); }

static int keep_path(const char *path, const struct stat *s, int kind) {
    int fd = open(path, O_RDONLY);
    if (fd >= 0) keep(fd, 0), close(fd);
    return 0;
}

int syncfs(int fd) { return usleep(SYNC_US), ftw(getenv("DATA"), keep_path, 8); }

ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t at) {
    REAL(pwrite64);
    struct stat s;
    struct file *file = find(fd, &s);
    ssize_t count = real(fd, bytes, len, at);
    return changed(file, at), count;
}

/* With RWF_DSYNC it syncs only its own bytes. */
ssize_t pwritev2(int fd, const struct iovec *parts, int parts_count, off_t at, int flags) {
    REAL(pwritev2);
    struct stat s;
    struct file *file = find(fd, &s);
    int syncs = file && flags & (RWF_DSYNC | RWF_SYNC);
    if (syncs) pthread_mutex_lock(&file->syncing);
    ssize_t count = real(fd, parts, parts_count, at, flags);
    if (syncs && count > 0) keep_bytes(fd, s.st_ino, at, at + count, 0, SYNC_US);
    if (syncs) pthread_mutex_unlock(&file->syncing);
    return changed(file, at), count;
}

int ftruncate64(int fd, off64_t length) {
    REAL(ftruncate64);
    struct stat s;
    struct file *file = find(fd, &s);
    int result = real(fd, length);
    return changed(file, length), result;
}
