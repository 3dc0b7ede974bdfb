//! The SQLite virtual file systems (VFS) that store and verify the checksums.
//! The interface is that of <https://www.sqlite.org/vfs.html#shim>.
//!
//! Each wraps a built-in VFS. That opens the file, and this module replaces the file's method table with a copy, in which
//! four methods are overridden. The copy is in the same allocation, behind the built-in file object.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::sync::Once;

use anyhow::{Result, ensure};
use rusqlite::{Connection, ffi};

use crate::log_frames::has_valid_frame_checksum;
use crate::{PAGE_BYTES, Page, RESERVED_BYTES_OFFSET, TRAILER_BYTES, has_valid_checksum, store_checksum};

const SHARED_INDEX_NAME: &CStr = c"checksum-unix";
const MEMORY_INDEX_NAME: &CStr = c"checksum-unix-excl";
/// Among the locks of <https://www.sqlite.org/walformat.html#wal_locks>.
const WRITE_LOCK_INDEX: c_int = 0;

/// A file's `pMethods` points to this.
#[repr(C)]
struct FileShim {
    methods: ffi::sqlite3_io_methods,
    inner_methods: &'static ffi::sqlite3_io_methods,
    kind: FileKind,
}

#[derive(Clone, Copy)]
enum FileKind {
    Database { holds_write_lock: bool },
    WriteAheadLog { database: *mut ffi::sqlite3_file },
}

/// Returns the name of the VFS that keeps the write-ahead log's index in memory, or else in the `-shm` file.
pub fn register_vfs(is_index_in_memory: bool) -> &'static CStr {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        for (name, inner_name) in [(SHARED_INDEX_NAME, c"unix"), (MEMORY_INDEX_NAME, c"unix-excl")] {
            // SAFETY: every Unix build has both built-in VFSs, which are static. Of their methods, only `xOpen` reads its
            // VFS argument. The wrapper is never freed.
            unsafe {
                let inner = ffi::sqlite3_vfs_find(inner_name.as_ptr());
                let wrapper = ffi::sqlite3_vfs {
                    szOsFile: (get_shim_offset(inner) + size_of::<FileShim>()) as c_int,
                    zName: name.as_ptr(),
                    pAppData: inner.cast(),
                    xOpen: Some(open_file),
                    ..*inner
                };
                ffi::sqlite3_vfs_register(Box::into_raw(Box::new(wrapper)), 0);
            }
        }
    });
    if is_index_in_memory { MEMORY_INDEX_NAME } else { SHARED_INDEX_NAME }
}

/// Makes the empty database of `connection` reserve the trailer of each page.
pub fn reserve_trailers(connection: &Connection) -> Result<()> {
    let (mut byte_count, operation) = (TRAILER_BYTES as c_int, ffi::SQLITE_FCNTL_RESERVE_BYTES);
    // SAFETY: the connection is open, and this operation takes a pointer to an `int`.
    let code = unsafe {
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, (&raw mut byte_count).cast())
    };
    ensure!(code == ffi::SQLITE_OK, "SQLITE_FCNTL_RESERVE_BYTES failed with code {code}");
    Ok(())
}

/// `inner` must be a registered VFS.
unsafe fn get_shim_offset(inner: *const ffi::sqlite3_vfs) -> usize {
    (unsafe { (*inner).szOsFile } as usize).next_multiple_of(align_of::<FileShim>())
}

/// [`open_file`] must have given `file` a shim.
unsafe fn get_shim(file: *mut ffi::sqlite3_file) -> *mut FileShim {
    unsafe { (*file).pMethods.cast_mut().cast() }
}

unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes `szOsFile` bytes that are aligned to 8, and doesn't move them while the file is open. It
    // closes a write-ahead log before its database, which it has opened through the same VFS.
    unsafe {
        let inner = (*vfs).pAppData.cast::<ffi::sqlite3_vfs>();
        let code = (*inner).xOpen.expect("a VFS has xOpen")(inner, name, file, flags, output_flags);
        if code != ffi::SQLITE_OK {
            return code;
        }
        let inner_methods = &*(*file).pMethods;
        let locate_shim = |file: *mut ffi::sqlite3_file| file.byte_add(get_shim_offset(inner)).cast::<FileShim>();
        let kind = if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            // A header that can't be read must not disable the verification.
            let mut reserved_bytes = [TRAILER_BYTES as u8];
            read_bytes(inner_methods, file, &mut reserved_bytes, RESERVED_BYTES_OFFSET);
            (reserved_bytes != [0]).then_some(FileKind::Database { holds_write_lock: false })
        } else if flags & ffi::SQLITE_OPEN_WAL != 0 {
            let database = ffi::sqlite3_database_file_object(name);
            ptr::addr_eq((*database).pMethods, locate_shim(database)).then_some(FileKind::WriteAheadLog { database })
        } else {
            None
        };
        if let Some(kind) = kind {
            let methods = ffi::sqlite3_io_methods {
                // Version 3 adds memory mapping, which bypasses `xRead`.
                iVersion: 2,
                xRead: Some(read_page),
                xWrite: Some(write_page),
                xShmLock: Some(lock_shared_memory),
                xDeviceCharacteristics: Some(get_device_characteristics),
                ..*inner_methods
            };
            locate_shim(file).write(FileShim { methods, inner_methods, kind });
            (*file).pMethods = locate_shim(file).cast();
        }
        code
    }
}

/// `methods` must be those with which the built-in VFS has opened `file`.
unsafe fn read_bytes(
    methods: &ffi::sqlite3_io_methods,
    file: *mut ffi::sqlite3_file,
    bytes: &mut [u8],
    offset: u64,
) -> c_int {
    unsafe { methods.xRead.expect("a file has xRead")(file, bytes.as_mut_ptr().cast(), bytes.len() as _, offset as _) }
}

unsafe extern "C" fn read_page(file: *mut ffi::sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    // SAFETY: only a shim's table has this method, and a successful read has initialized `length` bytes of `buffer`.
    unsafe {
        let FileShim { inner_methods, kind, .. } = *get_shim(file);
        let code = inner_methods.xRead.expect("a file has xRead")(file, buffer, length, offset);
        if code != ffi::SQLITE_OK || length as usize != PAGE_BYTES {
            return code;
        }
        let page = &*buffer.cast::<Page>();
        let is_valid = match kind {
            FileKind::Database { .. } => has_valid_checksum(page, offset as u64),
            // A transaction that exceeds the cache corrects the checksums of its own frames only when it commits.
            FileKind::WriteAheadLog { database } => {
                matches!((*get_shim(database)).kind, FileKind::Database { holds_write_lock: true })
                    || has_valid_frame_checksum(page, offset as u64, |bytes, offset| {
                        read_bytes(inner_methods, file, bytes, offset) == ffi::SQLITE_OK
                    })
            }
        };
        if is_valid { code } else { ffi::SQLITE_CORRUPT }
    }
}

unsafe extern "C" fn write_page(
    file: *mut ffi::sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: only a shim's table has this method, and `buffer` has `length` bytes.
    unsafe {
        let FileShim { inner_methods, kind, .. } = *get_shim(file);
        let write_bytes = inner_methods.xWrite.expect("a file has xWrite");
        if matches!(kind, FileKind::WriteAheadLog { .. }) || length as usize != PAGE_BYTES {
            return write_bytes(file, buffer, length, offset);
        }
        let mut page = *buffer.cast::<Page>();
        store_checksum(&mut page, offset as u64);
        write_bytes(file, page.as_ptr().cast(), length, offset)
    }
}

unsafe extern "C" fn lock_shared_memory(
    file: *mut ffi::sqlite3_file,
    index: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    // SAFETY: only a shim's table has this method. SQLite calls it only on a database, which one thread uses at a time.
    unsafe {
        let shim = get_shim(file);
        let code = (*shim).inner_methods.xShmLock.expect("a Unix file has xShmLock")(file, index, count, flags);
        if code == ffi::SQLITE_OK && index == WRITE_LOCK_INDEX {
            (*shim).kind = FileKind::Database { holds_write_lock: flags & ffi::SQLITE_SHM_LOCK != 0 };
        }
        code
    }
}

/// Makes SQLite read overflow pages whole.
unsafe extern "C" fn get_device_characteristics(file: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: only a shim's table has this method.
    unsafe {
        let method = (*get_shim(file)).inner_methods.xDeviceCharacteristics;
        method.expect("a file has xDeviceCharacteristics")(file) & !ffi::SQLITE_IOCAP_SUBPAGE_READ
    }
}
