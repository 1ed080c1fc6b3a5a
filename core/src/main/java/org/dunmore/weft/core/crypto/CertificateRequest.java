package org.dunmore.weft.core.crypto;

import java.io.IOException;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERSet;
import org.bouncycastle.asn1.pkcs.CertificationRequest;
import org.bouncycastle.asn1.pkcs.CertificationRequestInfo;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.dunmore.weft.core.codec.MalformedDataException;

/** A PKCS #10 request to certify {@code key} for {@code name}. Its signature proves possession of the private key. */
public record CertificateRequest(String name, ServerKey key) {
    public static final int MAX_BYTES = 2048;

    /** Returns the signed request in DER. */
    public static byte[] encode(String name, SigningKey signingKey) {
        CertificationRequestInfo info = new CertificationRequestInfo(
                CertificateAuthority.createName(BCStyle.CN, name),
                SubjectPublicKeyInfo.getInstance(Ed25519.encodePublicKeyInfo(signingKey.getPublicKey())),
                new DERSet());
        DERBitString signature = new DERBitString(signingKey.sign(CertificateAuthority.encodeDer(info)));
        return CertificateAuthority.encodeDer(new CertificationRequest(info, CertificateAuthority.ED25519, signature));
    }

    /** Throws {@link MalformedDataException} unless {@code der} is a correctly signed request for a server name. */
    public static CertificateRequest decode(byte[] der) {
        if (der.length > MAX_BYTES) {
            throw new MalformedDataException("request has " + der.length + " bytes, limit " + MAX_BYTES);
        }
        CertificationRequestInfo info;
        byte[] signature;
        String subject;
        try {
            CertificationRequest request = CertificationRequest.getInstance(ASN1Primitive.fromByteArray(der));
            info = request.getCertificationRequestInfo();
            signature = request.getSignature().getOctets();
            subject = info.getSubject().toString();
        } catch (IOException | RuntimeException e) {
            // BouncyCastle reports an unexpected structure with several unchecked exception types.
            throw new MalformedDataException("request is not PKCS #10 DER", e);
        }
        ServerKey key = Ed25519.decodePublicKeyInfo(CertificateAuthority.encodeDer(info.getSubjectPublicKeyInfo()));
        if (!Ed25519.verifySignature(key, CertificateAuthority.encodeDer(info), signature)) {
            throw new MalformedDataException("request is not signed by its own key");
        }
        return new CertificateRequest(TrustRoot.parseServerName(subject), key);
    }
}
