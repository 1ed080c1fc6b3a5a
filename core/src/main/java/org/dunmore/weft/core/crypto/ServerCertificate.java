package org.dunmore.weft.core.crypto;

/**
 * A certificate that the federation's root key signed. {@code TrustRoot.verify} creates instances from untrusted bytes.
 *
 * @param encoded X.509 DER: the subject's common name is {@code name} and the serial number is {@code generation}
 */
public record ServerCertificate(String name, ServerKey key, int generation, byte[] encoded) {
    public static final int MAX_BYTES = 1024;
}
