//! Looking up host names in a program that is linked statically.

/// glibc would load the plug-ins that `/etc/nsswitch.conf` names, and those of another glibc can crash it. So it is
/// held to what it has built in: `/etc/hosts`, and then DNS. Call this before there are other threads.
#[allow(unsafe_code, reason = "glibc's switch has no safe interface")]
pub fn use_no_plug_ins() {
    unsafe extern "C" {
        fn __nss_configure_lookup(
            database: *const std::ffi::c_char,
            services: *const std::ffi::c_char,
        ) -> i32;
    }
    // SAFETY: both strings are static and end with a zero, and no look-up is under way.
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}
