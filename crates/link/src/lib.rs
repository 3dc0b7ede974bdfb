//! Linker settings for an executable that flies aircraft. Call [`configure_linker`] from its build script.
//!
//! To move or reclaim a page, the kernel unmaps it from every process. For a page of a shared library under thousands
//! of processes, that stops them for several frames. The supervisor keeps the executable in huge pages, which stay
//! where they are, so all code must be in the executable (journal/decisions/code-pages.md).

#![forbid(unsafe_code)]

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

/// The libraries that rustc links dynamically, each with the archives that replace it.
const ARCHIVES: [(&str, &str); 7] = [
    ("c", "-l:libc.a -l:libgcc.a -l:libgcc_eh.a"),
    ("dl", "-l:libdl.a"),
    ("gcc_s", "-l:libgcc_eh.a"),
    ("m", "-l:libm.a"),
    ("pthread", "-l:libpthread.a"),
    ("rt", "-l:librt.a"),
    ("util", "-l:libutil.a"),
];

/// Makes the calling package's executables static, at a fixed address at which huge pages can map their code.
pub fn configure_linker() {
    println!("cargo::rerun-if-changed=build.rs");
    if !has_static_libc() {
        return println!("cargo::warning=libc.a is missing, so a large fleet can miss frames; install glibc-static");
    }
    // rustc's `crt-static` can't be set by a package. So its `-lNAME` arguments are made to find these linker scripts.
    let directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR for a build script"));
    for (name, archives) in ARCHIVES {
        fs::write(directory.join(format!("lib{name}.so")), format!("GROUP({archives})")).expect("OUT_DIR is writable");
    }
    // The fixed address also puts the heap under the page tables of the code, which saves 4% of the CPU time.
    let mut arguments = vec![format!("-L{}", directory.display())];
    arguments.extend(["-no-pie", "-static", "-Wl,-z,noseparate-code"].map(String::from));
    // This target uses LLD, which would otherwise offset the code's addresses from its position in the file.
    if env::var("TARGET").is_ok_and(|target| target == "x86_64-unknown-linux-gnu") {
        arguments.push("-Wl,--no-rosegment".into());
        let script_path = directory.join("huge_pages.ld");
        fs::write(&script_path, include_str!("huge_pages.ld")).expect("OUT_DIR is writable");
        arguments.push(format!("-T{}", script_path.display()));
        if !can_link_and_run(&directory, &arguments) {
            arguments.pop();
        }
    }
    arguments.iter().for_each(|argument| println!("cargo::rustc-link-arg-bins={argument}"));
}

/// Returns whether an empty program works with the linker's `arguments`. The user may have chosen another linker than LLD.
fn can_link_and_run(directory: &Path, arguments: &[String]) -> bool {
    let (source_path, program_path) = (directory.join("probe.rs"), directory.join("probe"));
    fs::write(&source_path, "fn main() {}").expect("OUT_DIR is writable");
    let mut compiler = Command::new(env::var_os("RUSTC").unwrap_or("rustc".into()));
    compiler.arg(source_path).arg("-o").arg(&program_path);
    compiler.args(env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default().split_terminator('\x1f'));
    compiler.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    compiler.args(arguments.iter().map(|argument| format!("-Clink-arg={argument}")));
    let succeeds = |command: &mut Command| command.output().is_ok_and(|output| output.status.success());
    succeeds(&mut compiler) && succeeds(&mut Command::new(program_path))
}

fn has_static_libc() -> bool {
    let linker = env::var_os("RUSTC_LINKER").unwrap_or("cc".into());
    // The linker repeats a name that it can't resolve to a path.
    Command::new(linker).arg("-print-file-name=libc.a").output().is_ok_and(|output| output.stdout.starts_with(b"/"))
}
