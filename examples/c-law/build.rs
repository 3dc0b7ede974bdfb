fn main() {
    println!("cargo::rerun-if-changed=src/autopilot.c");
    // A fused multiply-add rounds differently, and compilers use it only on some processors.
    cc::Build::new().file("src/autopilot.c").flag("-ffp-contract=off").compile("autopilot");
    gerrow_link::configure_linker();
}
