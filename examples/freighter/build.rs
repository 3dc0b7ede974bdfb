fn main() {
    gerrow_link::configure_linker();
}
