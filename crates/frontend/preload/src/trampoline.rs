//! Runs some code of ours before a function of the C library, and then jumps to that function.
//!
//! No frame of ours is left on the stack and every argument is left where it was. So this works for
//! functions that an ordinary wrapper cannot stand in for: variadic ones, and `vfork`.

use std::arch::naked_asm;
use std::ffi::c_void;

use emberfs_types::Errno;

use crate::hook::{Next, fail};

/// The integer arguments that are passed in registers on every supported machine.
pub type Arguments = [usize; 6];

pub struct Forward {
    pub next: Next,
    pub prepare: Prepare,
}

pub enum Prepare {
    Infallible(unsafe fn(&Arguments)),
    /// After an error the function is not called, and gives -1.
    Fallible(unsafe fn(&Arguments) -> Result<(), Errno>),
    /// The same, but it may give a function of ours to jump to instead.
    Replaceable(unsafe fn(&Arguments) -> Result<Option<*const c_void>, Errno>),
}

/// Defines C functions that call `$prepare` with their arguments, pay the process's debt, and go on in the C library.
macro_rules! forward {
    (@ $prepare:expr; $($name:ident)+) => {$(
        const _: () = {
            static FORWARD: $crate::trampoline::Forward = $crate::trampoline::Forward {
                next: $crate::hook::Next::new(concat!(stringify!($name), "\0")),
                prepare: $prepare,
            };
            $crate::hook::look_up_at_load!(FORWARD.next);
            #[unsafe(naked)]
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name() {
                #[cfg(target_arch = "x86_64")]
                std::arch::naked_asm!(
                    "lea r11, [rip + {}]", "jmp {}", sym FORWARD, sym $crate::trampoline::enter
                );
                #[cfg(target_arch = "aarch64")]
                std::arch::naked_asm!(
                    "adrp x9, {0}", "add x9, x9, :lo12:{0}", "b {1}",
                    sym FORWARD, sym $crate::trampoline::enter
                );
            }
        };
    )+};
    ($prepare:expr; $($name:ident)+) => {
        forward!(@ $crate::trampoline::Prepare::Infallible($prepare); $($name)+);
    };
}
pub(crate) use forward;

/// Gives the function to jump to.
unsafe extern "C" fn prepare(forward: &Forward, arguments: &Arguments) -> *const c_void {
    extern "C" fn failed() -> isize {
        -1
    }
    let prepared = match forward.prepare {
        Prepare::Infallible(prepare) => {
            unsafe { prepare(arguments) };
            Ok(None)
        }
        Prepare::Fallible(prepare) => unsafe { prepare(arguments) }.map(|()| None),
        Prepare::Replaceable(prepare) => unsafe { prepare(arguments) },
    };
    let theirs = || {
        emberfs_client::calls::pay();
        forward.next.get().cast_const()
    };
    match prepared.map(|ours| ours.unwrap_or_else(theirs)) {
        Ok(next) if !next.is_null() => return next,
        Ok(_) => fail(libc::ENOSYS),
        Err(errno) => fail(errno.0),
    };
    failed as *const c_void
}

/// Saves the argument registers around [`prepare`]. The [`Forward`] comes in `r11`.
#[cfg(target_arch = "x86_64")]
#[unsafe(naked)]
pub unsafe extern "C" fn enter() {
    naked_asm!(
        "push rax", "push r9", "push r8", "push rcx", "push rdx", "push rsi", "push rdi",
        "mov rdi, r11", "mov rsi, rsp", "sub rsp, 128",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7", r"movups [rsp + 16 * \n], xmm\n", ".endr",
        "call {}", "mov r11, rax",
        ".irp n, 0, 1, 2, 3, 4, 5, 6, 7", r"movups xmm\n, [rsp + 16 * \n]", ".endr",
        "add rsp, 128",
        "pop rdi", "pop rsi", "pop rdx", "pop rcx", "pop r8", "pop r9", "pop rax",
        "jmp r11",
        sym prepare,
    );
}

/// Saves the argument registers around [`prepare`]. The [`Forward`] comes in `x9`.
#[cfg(target_arch = "aarch64")]
#[unsafe(naked)]
pub unsafe extern "C" fn enter() {
    naked_asm!(
        "sub sp, sp, #208",
        "stp x0, x1, [sp]", "stp x2, x3, [sp, #16]", "stp x4, x5, [sp, #32]",
        "stp x6, x7, [sp, #48]", "stp x8, x30, [sp, #64]",
        "stp q0, q1, [sp, #80]", "stp q2, q3, [sp, #112]", "stp q4, q5, [sp, #144]",
        "stp q6, q7, [sp, #176]",
        "mov x0, x9", "mov x1, sp", "bl {}", "mov x16, x0",
        "ldp q0, q1, [sp, #80]", "ldp q2, q3, [sp, #112]", "ldp q4, q5, [sp, #144]",
        "ldp q6, q7, [sp, #176]",
        "ldp x0, x1, [sp]", "ldp x2, x3, [sp, #16]", "ldp x4, x5, [sp, #32]",
        "ldp x6, x7, [sp, #48]", "ldp x8, x30, [sp, #64]",
        "add sp, sp, #208",
        "br x16",
        sym prepare,
    );
}
