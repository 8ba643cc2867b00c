/* Unpacks a frame of the stencil codec, as docs/internals/block-format.md specifies it. */

#include <stddef.h>

struct part {
    const unsigned char *start;
    size_t at, size; /* Once `at` has passed `size`, the frame is malformed. Digits count in halves of a byte. */
};

static unsigned take_byte(struct part *part) { return part->at++ < part->size ? part->start[part->at - 1] : 0; }

static unsigned take_half(struct part *part) {
    size_t at = part->at++;
    return at < part->size ? part->start[at / 2] >> at % 2 * 4 & 15 : 0;
}

static size_t take_varint(struct part *part) {
    size_t number = 0, byte = 128;
    for (int shift = 0; byte >= 128 && shift < 35; shift += 7) number |= ((byte = take_byte(part)) & 127) << shift;
    return number;
}

static struct part take_part(struct part *frame, size_t units_a_byte) {
    size_t size = take_varint(frame), at = frame->at;
    frame->at += size;
    return frame->at <= frame->size ? (struct part){frame->start + at, 0, size * units_a_byte} : (struct part){0};
}

/* Gives the unpacked size of the frame that `packed` begins with, and its own in `stored`. It gives 0 for a malformed one. */
size_t unpack_stencil(unsigned char *text, size_t room, const unsigned char *packed, size_t size, size_t *stored) {
    struct part frame = {packed, 4, size};
    size_t end = take_varint(&frame), at = 0, reference = 0, count;
    struct part decimal = take_part(&frame, 2), hex = take_part(&frame, 2), steps = take_part(&frame, 1);
    if ((*stored = frame.at) > size || end + 512 > room) return 0;
    for (unsigned step = 14;; step = take_byte(&steps)) {
        unsigned kind = step & 15;
        count = (step >> 4) + (kind == 15 ? 16 * take_varint(&steps) : 0);
        if (at + count > end + 96) return 0;
        while (count--) text[at++] = text[reference++];
        if (kind <= 9) {
            for (count = 16; count && text[reference] >= '-' && text[reference] <= '9'; count--) reference++;
            while (kind--) text[at++] = '-' + take_half(&decimal);
        } else if (kind == 11) {
            for (count = 16; count-- && text[reference++] >= 128;) {}
            for (count = 16; count-- && (text[at++] = take_byte(&steps)) >= 128;) {}
        } else if (kind == 12) {
            if ((count = take_byte(&steps)) >= 128) hex.at -= count -= 128;
            for (reference += count; count--;) text[at++] = "0123456789abcdef"[take_half(&hex)];
        } else if (kind != 15) {
            count = kind == 10 ? 2 : take_varint(&steps);
            if (at + count > end + 96) return 0;
            for (reference += count; count--;) text[at++] = take_byte(&steps);
            if (kind == 14) reference = at - take_varint(&steps);
        }
        if (steps.at > steps.size || decimal.at > decimal.size || hex.at > hex.size) return 0;
        if (at >= end) return end;
        if (reference > at || at - reference < 16) return 0;
    }
}
