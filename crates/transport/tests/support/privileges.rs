//! What the tests of floods need from the kernel. Only CI insists on it, since an ordinary user may lack it.

/// Says that the test is skipped, unless it `has` what it needs.
pub fn is_given(has: bool, need: &str) -> bool {
    if !has {
        assert!(std::env::var_os("CI").is_none(), "this test needs {need}");
        eprintln!("SKIPPED: it needs {need}");
    }
    has
}

pub fn can_filter() -> bool {
    #[cfg(target_os = "linux")]
    let is_allowed = {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let keep_all = socket2::SockFilter::new(0x06, 0, 0, u32::MAX);
        socket2::SockRef::from(&listener).attach_filter(&[keep_all]).is_ok()
    };
    #[cfg(not(target_os = "linux"))]
    let is_allowed = false;
    let cookies = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_syncookies");
    is_given(is_allowed, "a Linux kernel that allows socket filters, or CAP_NET_ADMIN")
        && is_given(!cookies.is_ok_and(|it| it.trim() == "0"), "net.ipv4.tcp_syncookies")
}
