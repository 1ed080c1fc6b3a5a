package org.dunmore.weft.lab.network;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** An existing Linux TUN device, open for the life of the process. One thread may read while another writes. */
final class TunDevice {
    private static final int O_RDWR = 2;
    private static final long TUNSETIFF = 0x400454CA;
    private static final short IFF_TUN_NO_PI = 0x1001;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;

    private final MemorySegment readBuffer = Arena.global().allocate(LinkQueue.MTU);
    private final MemorySegment writeBuffer = Arena.global().allocate(LinkQueue.MTU);
    private final int descriptor;

    TunDevice(String name) throws Throwable {
        descriptor = (int) Libc.OPEN.invokeExact(Arena.global().allocateFrom("/dev/net/tun"), O_RDWR);
        MemorySegment request = Arena.global().allocate(IFREQ_BYTES, Long.BYTES);
        request.setString(0, name);
        request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
        if (descriptor < 0 || (int) Libc.IOCTL.invokeExact(descriptor, TUNSETIFF, request) < 0) {
            throw new IOException("cannot attach to TUN device " + name + " through /dev/net/tun");
        }
    }

    byte[] readPacket() throws Throwable {
        long byteCount = (long) Libc.READ.invokeExact(descriptor, readBuffer, readBuffer.byteSize());
        if (byteCount < 0) {
            throw new IOException("read from the TUN device failed");
        }
        return readBuffer.asSlice(0, byteCount).toArray(JAVA_BYTE);
    }

    void writePacket(byte[] packet) throws Throwable {
        MemorySegment.copy(packet, 0, writeBuffer, JAVA_BYTE, 0, packet.length);
        if ((long) Libc.WRITE.invokeExact(descriptor, writeBuffer, (long) packet.length) < 0) {
            throw new IOException("write of " + packet.length + " bytes to the TUN device failed");
        }
    }
}
