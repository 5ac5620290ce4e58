"""Holds one write(2) in its middle, through a page of its buffer that userfaultfd withholds."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

SYS_USERFAULTFD = 323
UFFD_API = 0xAA
UFFDIO_API = 0xC018AA3F
UFFDIO_REGISTER = 0xC020AA00
UFFDIO_REGISTER_MODE_MISSING = 1
UFFDIO_COPY = 0xC028AA03


@contextlib.contextmanager
def stall_write(path, content, offset):
    """Overwrites `path` in one call, which stays at the page-aligned `offset` during the block."""
    handler = ctypes.CDLL(None).syscall(SYS_USERFAULTFD, os.O_CLOEXEC)
    if handler < 0:
        pytest.skip("userfaultfd needs root")
    size = -(-len(content) // mmap.PAGESIZE) * mmap.PAGESIZE
    buffer = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    buffer[:offset] = content[:offset]
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + offset
    fcntl.ioctl(handler, UFFDIO_API, struct.pack("3Q", UFFD_API, 0, 0))
    request = struct.pack("4Q", address, size - offset, UFFDIO_REGISTER_MODE_MISSING, 0)
    fcntl.ioctl(handler, UFFDIO_REGISTER, request)
    with path.open("r+b", buffering=0) as file, ThreadPoolExecutor() as executor:
        write = executor.submit(file.write, memoryview(buffer)[: len(content)])
        try:
            os.read(handler, 32)  # The fault.
            yield
            rest = ctypes.create_string_buffer(content[offset:], size - offset)
            request = struct.pack("4Qq", address, ctypes.addressof(rest), size - offset, 0, 0)
            fcntl.ioctl(handler, UFFDIO_COPY, request)
        finally:
            os.close(handler)
        assert write.result() == len(content)
