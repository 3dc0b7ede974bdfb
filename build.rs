use std::fs;
use std::path::Path;
use std::process::Command;

/// `git archive` writes the commit's hash into this file; see `.gitattributes`.
const ARCHIVED_COMMIT_PATH: &str = ".git-commit";
const HASH_DIGIT_COUNT: usize = 7;

fn main() {
    gerrow_link::configure_linker();
    let hash = read_archived_commit().or_else(read_checked_out_commit);
    println!("cargo::rustc-env=GERROW_COMMIT={}", hash.as_ref().map_or("unknown", |hash| &hash[..HASH_DIGIT_COUNT]));
}

fn parse_hash(text: &str) -> Option<String> {
    let hash = text.trim();
    (hash.len() >= 40 && hash.bytes().all(|byte| byte.is_ascii_hexdigit())).then(|| hash.to_owned())
}

fn read_archived_commit() -> Option<String> {
    println!("cargo::rerun-if-changed={ARCHIVED_COMMIT_PATH}");
    parse_hash(&fs::read_to_string(ARCHIVED_COMMIT_PATH).ok()?)
}

fn read_checked_out_commit() -> Option<String> {
    for name in ["HEAD", "logs/HEAD"] {
        // Cargo would rebuild each time for a path that does not exist.
        if let Some(path) = run_rev_parse(&["--git-path", name]).filter(|path| Path::new(path).exists()) {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    parse_hash(&run_rev_parse(&["HEAD"])?)
}

/// `--git-dir` keeps a copy of the sources inside another repository from reporting that one's commit.
fn run_rev_parse(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(["--git-dir=.git", "rev-parse"]).args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
