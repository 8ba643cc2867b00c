//! Compiles mimalloc without its large pages, from the source that `libmimalloc-sys` brings.
//!
//! With them it keeps a 4 MiB page for each size between 64 and 512 KiB, in each thread. Batches, entries and chunks come in
//! all of those sizes, so a flooded node grows to five times what it has in use. That crate has no feature for this, and
//! `cargo install` ignores a project's own settings. This copy is linked first, so that crate's is left out.

fn main() {
    let include = std::env::var("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys names its folder");
    let mut build = cc::Build::new();
    build.file(format!("{include}/../src/static.c")).include(include).warnings(false);
    for (name, value) in [
        ("MI_ENABLE_LARGE_PAGES", "0"),
        ("MI_NO_THP", "1"),
        ("MI_DEBUG", "0"),
        ("MI_BUILD_RELEASE", "1"),
        ("NDEBUG", "1"),
    ] {
        build.define(name, value);
    }
    build.flag("-ftls-model=initial-exec").link_lib_modifier("+whole-archive").compile("tidelog_mimalloc");
    println!("cargo::rerun-if-changed=build.rs");
}
