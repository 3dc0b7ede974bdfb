//! Host name resolution in a static executable.

/// Resolves host names through `/etc/hosts` and DNS alone. The other modules of `nsswitch.conf` are shared libraries,
/// and some crash a static executable. Call it before starting a thread.
pub fn restrict_name_lookup() {
    #[cfg(target_env = "gnu")]
    {
        unsafe extern "C" {
            fn __nss_configure_lookup(database: *const libc::c_char, services: *const libc::c_char) -> libc::c_int;
        }
        // SAFETY: both arguments are C strings that live for ever, as <nss.h> requires.
        unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
    }
}
