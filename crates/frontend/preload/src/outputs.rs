//! The functions that need no descriptor upgraded, but through which a process can tell of a deferred call.
//!
//! The C library makes their system calls itself, where no hook sees them. So each pays the process's debt.

use crate::trampoline::forward;

// Streams. A debt is paid before the bytes enter the buffer, since any later call may flush that.
forward!(|_| ();
    printf fprintf vprintf vfprintf __printf_chk __fprintf_chk __vprintf_chk __vfprintf_chk
    puts fputs fputs_unlocked fwrite fwrite_unlocked putw
    putc fputc putchar _IO_putc putc_unlocked fputc_unlocked putchar_unlocked __overflow
    wprintf fwprintf vwprintf vfwprintf __wprintf_chk __fwprintf_chk __vwprintf_chk __vfwprintf_chk
    fputws fputws_unlocked putwc fputwc putwchar putwc_unlocked fputwc_unlocked putwchar_unlocked __woverflow
    fflush fflush_unlocked _flushlbf pclose
    perror error error_at_line warn warnx vwarn vwarnx err errx verr verrx psignal psiginfo herror fmtmsg argp_error argp_failure
    putpwent putgrent putspent putsgent addmntent);
forward!(|_| (); syslog vsyslog __syslog_chk __vsyslog_chk);
forward!(|_| (); kill killpg tgkill sigqueue pidfd_send_signal reboot);
forward!(|_| ();
    mq_open __mq_open_2 mq_send mq_timedsend mq_unlink msgget msgsnd msgctl
    sem_open sem_post sem_unlink semget semop semtimedop semctl shm_open shm_unlink shmget shmctl msync ulckpwdf);
