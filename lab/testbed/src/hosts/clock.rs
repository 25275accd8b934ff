//! Steps one process's wall clock.
//!
//! Time namespaces leave the wall clock alone, and `LD_PRELOAD` cannot reach a process that
//! runs already. The clock is read through the kernel's vDSO, so the lab rewrites `clock_gettime` in the
//! process's private copy of it, as a debugger would.

use std::fs::{self, File, OpenOptions};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use object::{Object, ObjectSymbol};
use procfs::process::{MMapPath, Process};

use super::process;

/// `clock_gettime` for x86-64, by system call, plus the offset that follows the code.
#[rustfmt::skip]
const CLOCK: [u8; 72] = [
    0xb8, 0xe4, 0, 0, 0,                // mov  eax, SYS_clock_gettime
    0x0f, 0x05,                         // syscall
    0x85, 0xff,                         // test edi, edi        CLOCK_REALTIME
    0x74, 0x05,                         // jz   step
    0x83, 0xff, 0x05,                   // cmp  edi, 5          CLOCK_REALTIME_COARSE
    0x75, 0x31,                         // jne  done
    0x48, 0x69, 0x06, 0, 0xca, 0x9a, 0x3b, // step: imul rax, [rsi], 1e9
    0x48, 0x03, 0x46, 0x08,             // add  rax, [rsi + 8]
    0x48, 0x03, 0x05, 0x26, 0, 0, 0,    // add  rax, [offset]
    0x79, 0x02,                         // jns  split           no time before 1970
    0x31, 0xc0,                         // xor  eax, eax
    0xb9, 0, 0xca, 0x9a, 0x3b,          // split: mov ecx, 1e9
    0x31, 0xd2,                         // xor  edx, edx
    0x48, 0xf7, 0xf1,                   // div  rcx
    0x48, 0x89, 0x06,                   // mov  [rsi], rax
    0x48, 0x89, 0x56, 0x08,             // mov  [rsi + 8], rdx
    0x31, 0xc0,                         // xor  eax, eax
    0x90, 0x90, 0x90, 0x90, 0x90, 0x90, 0x90, 0x90,
    0xc3,                               // done: ret
    0x90, 0x90, 0x90, 0x90, 0x90, 0x90,
];
const JUMP_BYTES: u64 = 5;

/// Makes the wall clock of `pid` run `offset_ns` ahead of the machine's.
///
/// The first call stops the process for a moment. `frozen` says to leave it stopped.
pub(super) fn set_offset(pid: Pid, offset_ns: i64, frozen: bool) -> Result<()> {
    ensure!(cfg!(target_arch = "x86_64"), "clock_step works only on x86-64");
    let maps = Process::new(pid.as_raw())?.maps()?;
    let vdso = maps.iter().find(|map| map.pathname == MMapPath::Vdso).context("no vDSO")?;
    let (start, end) = vdso.address;
    let memory = OpenOptions::new().read(true).write(true).open(format!("/proc/{pid}/mem"))?;
    let mut image = vec![0; (end - start) as usize];
    memory.read_exact_at(&mut image, start)?;

    let (offset_at, clock_at) = (end - 8, end - 8 - CLOCK.len() as u64);
    let padding = &image[(clock_at - start) as usize..][..CLOCK.len()];
    let is_rewritten = padding == CLOCK;
    ensure!(is_rewritten || padding.iter().all(|&byte| byte == 0), "the vDSO has no spare room");
    memory.write_all_at(&offset_ns.to_le_bytes(), offset_at)?;
    if is_rewritten || offset_ns == 0 {
        return Ok(());
    }
    let elf = object::File::parse(&*image)?;
    let symbol = elf.dynamic_symbols().find(|symbol| symbol.name() == Ok("__vdso_clock_gettime"));
    let entry = start + symbol.context("the vDSO has no clock_gettime")?.address();
    let redirected = redirect(pid, &memory, entry, clock_at);
    if !frozen {
        kill(pid, Signal::SIGCONT)?;
    }
    redirected
}

/// Writes the clock, and a jump to it at `entry`, while no thread is in the middle of those bytes.
fn redirect(pid: Pid, memory: &File, entry: u64, clock_at: u64) -> Result<()> {
    for _ in 0..100 {
        kill(pid, Signal::SIGSTOP)?;
        ensure!(process::wait_stopped(pid), "the process did not stop");
        if !has_thread_in(pid, entry + 1..entry + JUMP_BYTES)? {
            let distance = (clock_at - entry - JUMP_BYTES) as u32;
            memory.write_all_at(&CLOCK, clock_at)?;
            return Ok(
                memory.write_all_at(&[&[0xe9][..], &distance.to_le_bytes()].concat(), entry)?
            );
        }
        kill(pid, Signal::SIGCONT)?;
        std::thread::sleep(std::time::Duration::from_micros(100));
    }
    bail!("the process is always reading its clock")
}

fn has_thread_in(pid: Pid, code: Range<u64>) -> Result<bool> {
    for task in fs::read_dir(format!("/proc/{pid}/task"))? {
        let registers = fs::read_to_string(task?.path().join("syscall")).unwrap_or_default();
        let counter = registers.trim_end().rsplit("0x").next().unwrap_or_default();
        if u64::from_str_radix(counter, 16).is_ok_and(|counter| code.contains(&counter)) {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn a_running_process_sees_each_step() {
        let script = "use Time::HiRes 'clock_gettime'; $| = 1;
                      print clock_gettime(0), ' ', clock_gettime(1), qq(\\n) while <STDIN>";
        let mut perl = Command::new("perl");
        let perl = perl.args(["-e", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = perl.spawn().unwrap();
        let pid = Pid::from_raw(child.id() as i32);
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut read_clocks = || {
            writeln!(child.stdin.as_ref().unwrap()).unwrap();
            let line = lines.next().unwrap().unwrap();
            let (wall, monotonic) = line.split_once(' ').unwrap();
            let now = UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            (wall.parse::<f64>().unwrap() - now, monotonic.parse::<f64>().unwrap())
        };
        let (_, began) = read_clocks();
        for step_s in [86_400, -3_600, 0] {
            set_offset(pid, step_s * 1_000_000_000, false).unwrap();
            let (ahead_s, monotonic) = read_clocks();
            assert!((ahead_s - step_s as f64).abs() < 60.0, "{ahead_s} s ahead, not {step_s}");
            assert!((0.0..600.0).contains(&(monotonic - began)));
        }
        child.kill().unwrap();
        child.wait().unwrap();
    }
}
